// Hand-written messages with no tasks, one rank a core: the floor for any runtime on the same transport.
#include "ranks.hpp"

namespace bench {
namespace {

class BareMpi : public Ranks {
 public:
  [[nodiscard]] double chain(int hops) const {
    Word word = 0;
    const double elapsed = time([&] {
      for (int hop = self; hop <= hops; hop += count) {
        if (hop > 0) {
          MPI_Recv(&word, 1, MPI_UINT64_T, (hop - 1) % count, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
          ++word;
        }
        if (hop < hops) MPI_Send(&word, 1, MPI_UINT64_T, (hop + 1) % count, 0, MPI_COMM_WORLD);
      }
    });
    check(hops % count != self || word == static_cast<Word>(hops), "the chain");
    return elapsed;
  }

  double stencil(const Stencil& stencil) const {
    const auto exchange = [](const Word& sent, int to, Word& received, int from, int tag,
                             MPI_Request* requests) {
      MPI_Irecv(&received, 1, MPI_UINT64_T, from, tag, MPI_COMM_WORLD, requests);
      MPI_Isend(&sent, 1, MPI_UINT64_T, to, tag, MPI_COMM_WORLD, requests + 1);
    };
    Word own = self;
    const double elapsed = time([&] {
      for (int step = 0; step < stencil.steps; ++step) {
        Word left = 0;
        Word right = 0;
        std::array<MPI_Request, 4> requests{};
        exchange(own, stencil.right_of(self), left, stencil.left_of(self), 1, requests.data());
        exchange(own, stencil.left_of(self), right, stencil.right_of(self), 2, &requests[2]);
        MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
        burn(stencil.kernel_us);
        own = mix(left, own, right);
      }
    });
    check(sum(own) == stencil.answer(), "the stencil");
    return elapsed;
  }

  [[nodiscard]] double hot() const {
    std::vector<Word> value(hot_bytes / sizeof(Word));
    if (self == 0) std::iota(value.begin(), value.end(), 1);
    return time([&] {
      MPI_Bcast(value.data(), hot_bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
      for (std::size_t reader = self; reader < hot_readers; reader += count)
        read_hot(value.data(), value.size(), reader);
    });
  }
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  bench::BareMpi peer;
  bench::drive(peer, peer.count, peer.self == 0);
  MPI_Finalize();
}
