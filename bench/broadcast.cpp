// The yardstick for hot values: a plain tree broadcast among processes joined by loopback TCP.
// Usage: broadcast-bench PROCESSES BYTES ROUNDS
//
// The tree has the overlay's radix and is connected beforehand. Each process reads the whole value and then
// writes it to each child. It prints the milliseconds until the last has it, for each round.
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio.hpp>
#include <thread>

#include "memory/heap.hpp"
#include "runtime/domain/overlay.hpp"

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr std::size_t radix = troth::runtime::Overlay::radix;

// In memory that all processes share, so that measuring sends nothing.
struct Progress {
  std::atomic<std::size_t> arrived;
  std::atomic<Clock::time_point> last_arrival;
};

struct Plan {
  std::size_t processes;
  std::size_t bytes;
  std::size_t rounds;
  Progress& progress;

  void arrive() const {
    if (progress.arrived.fetch_add(1) + 2 == processes) progress.last_arrival.store(Clock::now());
  }

  [[nodiscard]] Clock::time_point await_all() const {
    while (progress.last_arrival.load() == Clock::time_point())
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    progress.arrived.store(0);
    return progress.last_arrival.exchange({});
  }
};

void run(const Plan& plan, std::size_t rank, const tcp::endpoint& above) {
  asio::io_context context;
  tcp::socket parent(context);
  if (rank != 0) parent.connect(above);
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const tcp::endpoint own = acceptor.local_endpoint();
  std::vector<tcp::socket> children;
  for (std::size_t child = rank * radix + 1; child <= rank * radix + radix && child < plan.processes;
       ++child) {
    if (fork() == 0) {
      run(plan, child, own);
      std::_Exit(0);
    }
    children.push_back(acceptor.accept());
    children.back().set_option(tcp::no_delay(true));
  }

  std::vector<char> value(plan.bytes);
  rank == 0 ? (void)plan.await_all() : plan.arrive();
  for (std::size_t round = 0; round < plan.rounds; ++round) {
    if (rank == 0) std::this_thread::sleep_for(std::chrono::milliseconds(200));
    const Clock::time_point start = Clock::now();
    if (rank != 0) {
      asio::read(parent, asio::buffer(value));
      plan.arrive();
    }
    for (tcp::socket& child : children) asio::write(child, asio::buffer(value));
    if (rank == 0)
      fmt::print("{:.1f}\n", std::chrono::duration<double, std::milli>(plan.await_all() - start).count());
  }
  // Exiting takes time from those who are still receiving, so it waits for the root's word.
  if (rank != 0) asio::read(parent, asio::buffer(value, 1));
  for (tcp::socket& child : children) asio::write(child, asio::buffer(value, 1));
  while (wait(nullptr) > 0) {
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() != 3 || std::stoul(words[0]) < 2)
    throw std::invalid_argument("usage: broadcast-bench PROCESSES BYTES ROUNDS");
  const troth::memory::Mapping shared(sizeof(Progress), true);
  run({std::stoul(words[0]), std::stoul(words[1]), std::stoul(words[2]),
       *new (shared.bytes().data()) Progress()},
      0, {});
} catch (const std::exception& problem) {
  (void)std::fprintf(stderr, "broadcast-bench: %s\n", problem.what());
  return 1;
}
