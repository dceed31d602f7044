// Keeps the results of eight groups, and then fills three quarters of four budgets of 128 MiB, evenly.
//   gathered_results marked|unmarked
#include <algorithm>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;

Bytes make(std::size_t kibibytes) {
  Bytes bytes(kibibytes << 10);
  std::fill_n(bytes.mutable_data(), bytes.size(), 1);
  return bytes;
}

std::size_t size_of(const Bytes& bytes) { return bytes.size(); }

troth::task<std::size_t> root(std::vector<std::string> arguments) {
  std::vector<troth::future<Bytes>> kept;
  std::size_t total = 0;
  for (const std::uint32_t count : {8, 80}) {
    const bool is_first = kept.empty();
    std::vector<troth::future<std::size_t>> sizes;
    for (std::uint32_t index = 0; index < count; ++index) {
      const troth::team team = troth::part(index, count);
      kept.push_back(troth::spawn<make>({.team = team, .group = is_first && arguments.at(0) == "marked"},
                                        is_first ? 7000U : 4000U));
      sizes.push_back(troth::spawn<size_of>({.team = team}, kept.back()));
    }
    for (const auto& size : sizes) total += co_await size;
  }
  co_return total;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
