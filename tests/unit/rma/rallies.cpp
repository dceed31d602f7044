// The traffic of remote reads with no runtime above it: what several threads at each of two ends can carry.
//
// A rally is a late read, its answer and a release, over and over. Whichever thread gets the answer goes on.
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <thread>

#include "base/require.hpp"
#include "network.hpp"

namespace troth::rma::test {
namespace {

struct Options {
  std::uint32_t threads = 4;
  std::uint32_t lanes = 0;
  std::uint32_t window = 1024;
  std::size_t bytes = 8;
  double seconds = 2;
  bool spins = false;
};

constexpr std::uint32_t cell_count = 1 << 16;
constexpr std::size_t value_pool_bytes = 256 << 20;  // more than the caches hold
const SteadyClock steady;

struct alignas(64) Cell {
  std::uint64_t state = closed_list;
  std::uint64_t value = 0;
  std::uint64_t epoch = 0;
  std::uint64_t readers = 0;
  std::uint64_t weight = 0;
  std::uint64_t lent = 0;
};

// Every buffer is of one size, so a list of free ones will do.
class Pool final : public Allocator {
 public:
  std::byte* take_buffer(std::size_t size, Need /*need*/) override {
    if (free_.empty()) return static_cast<std::byte*>(operator new(size, alignment));
    std::byte* const buffer = free_.back();
    free_.pop_back();
    return buffer;
  }
  void give_back_buffer(std::byte* buffer) override {
    free_.size() < 64 ? free_.push_back(buffer) : operator delete(buffer, alignment);
  }
  void* allocate(std::size_t size) override { return operator new(size); }
  void deallocate(void* memory, std::size_t /*size*/) override { operator delete(memory); }

 private:
  static constexpr std::align_val_t alignment{piece_alignment};
  std::vector<std::byte*> free_;
};

class Side {
 public:
  Side(const Network& network, Peer self, const Options& options, const std::vector<Value>& values)
      : options_(options), other_(1 - self), values_(values), cells_(cell_count), ports_(options.threads) {
    for (std::uint32_t slot = 0; slot < cell_count; ++slot)
      cells_[slot].value = values[slot % values.size()].address();
    TcpOptions tcp = network.options();
    tcp.listener = network.ports[self].share();
    tcp.threads = options.lanes != 0 ? options.lanes : options.threads;
    const Table table{reinterpret_cast<std::byte*>(cells_.data()),
                      sizeof(Cell),
                      cell_count,
                      {allow::enlist, allow::get | allow::fetch, allow::get, allow::fetch_add,
                       allow::fetch_add, allow::fetch_add},
                      8};
    transport = make_tcp_transport({self, {table}, ports_}, tcp, steady);
  }

  void work(std::uint32_t thread, const std::stop_token& stop) {
    Pool pool;
    Port& port = ports_[thread];
    const auto driver = transport->make_driver(port, pool);
    for (std::uint32_t rally = 0; rally < options_.window; ++rally)
      read(port, pool, thread * options_.window + rally);
    while (!stop.stop_requested()) {
      const auto completions = driver->poll();
      for (const Completion& completion : completions) {
        require(completion.kind == Completion::Kind::notice, "a rally failed");
        const auto slot = static_cast<std::uint32_t>(completion.tag);
        check(completion.bytes, values_[slot % values_.size()].bytes);
        if (completion.owned) pool.give_back_buffer(completion.bytes.data());
        release(port, pool, slot);
        read(port, pool, slot * 5 + 1);
      }
      driver->finish();
      if (!options_.spins && completions.empty() && transport->next_deadline() > steady.now()) {
        pollfd wait{.fd = transport->descriptor(), .events = POLLIN};
        ::poll(&wait, 1, 1);
      }
    }
  }

  [[nodiscard]] std::uint64_t finished() const {
    std::uint64_t sum = 0;
    for (const Port& port : ports_) sum += port.finished.get();
    return sum;
  }

 private:
  // A task would read it all. Its two ends show that it is the right value.
  static void check(Bytes got, Bytes expected) {
    require(got.size() == expected.size() && std::memcmp(got.data(), expected.data(), 8) == 0 &&
                std::memcmp(got.last(8).data(), expected.last(8).data(), 8) == 0,
            "a value is wrong");
  }

  void read(Port& port, Pool& pool, std::uint32_t slot) const {
    slot %= cell_count;
    const std::array<std::uint64_t, 2> waiter{slot};
    Chain chain;
    chain.fetch_add({0, 3, slot}, 1);
    chain.fetch_add({0, 5, slot}, slot * 0x9e3779b97f4a7c15);
    chain.end_if(chain.enlist({0, 0, slot}, std::as_bytes(std::span(waiter))) != closed_list);
    const Result epoch = chain.get({0, 2, slot});
    chain.fetch(chain.get({0, 1, slot}), {slot, {epoch}});
    port.post(pool, other_, chain);
  }

  void release(Port& port, Pool& pool, std::uint32_t slot) const {
    Chain chain;
    chain.end_if(chain.fetch_add({0, 4, slot}, 2) != UINT64_MAX);
    chain.notify({slot});
    port.post(pool, other_, chain);
  }

  const Options& options_;
  Peer other_;
  const std::vector<Value>& values_;
  std::vector<Cell> cells_;
  std::vector<Port> ports_;

 public:
  std::unique_ptr<Transport> transport;
};

void run(const Options& options) {
  const std::size_t count = std::clamp<std::size_t>(value_pool_bytes / options.bytes, 1, cell_count);
  const Payload bytes = pattern(count * options.bytes, 1);
  std::vector<Value> values;
  for (std::size_t index = 0; index < count; ++index) {
    const Bytes part = Bytes(bytes).subspan(index * options.bytes, options.bytes);
    part.size() <= inline_bytes ? values.emplace_back(part, std::vector<Bytes>())
                                : values.emplace_back(Bytes(), std::vector{part});
  }
  const Network network(2);
  std::array<Side, 2> sides{{{network, 0, options, values}, {network, 1, options, values}}};
  std::vector<std::jthread> threads;
  for (std::uint32_t index = 0; index < 2 * options.threads; ++index)
    threads.emplace_back([&, index](const std::stop_token& stop) { sides[index % 2].work(index / 2, stop); });

  // Seconds, CPU seconds, chains and writes.
  const auto sample = [&] {
    return std::array{std::chrono::duration<double>(steady.now().time_since_epoch()).count(),
                      static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
                      static_cast<double>(sides[0].finished() + sides[1].finished()),
                      static_cast<double>(sides[0].transport->traffic().packets_sent +
                                          sides[1].transport->traffic().packets_sent)};
  };
  std::this_thread::sleep_for(300ms);
  const auto start = sample();
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  auto spent = sample();
  std::ranges::transform(spent, start, spent.begin(), std::minus());
  for (std::jthread& thread : threads) thread.request_stop();
  const auto [seconds, cpu, chains, writes] = spent;
  const double reads = chains / 3;
  fmt::print(
      "2 x {}, {} B, window {}: {:.2f} M chains/s, {:.2f} GB/s, {:.2f} us of CPU a read, {:.1f} reads a "
      "write\n",
      options.threads, options.bytes, options.window, chains / seconds / 1e6,
      reads * static_cast<double>(options.bytes) / seconds / 1e9, cpu / reads * 1e6, reads / writes);
}

}  // namespace
}  // namespace troth::rma::test

int main(int argc, char** argv) {
  troth::rma::test::Options options;
  CLI::App app("Measures remote reads between two transports, with several threads at each.");
  app.option_defaults()->always_capture_default();
  app.add_option("--threads", options.threads, "At each end")->check(CLI::Range(1, 64));
  app.add_option("--lanes", options.lanes, "The most connections; 0 means one for each thread");
  app.add_option("--window", options.window, "Reads in flight for each thread")->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes, "Of each value")->check(CLI::Range(8, 1 << 26));
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_flag("--spin", options.spins, "Idle threads do not sleep");
  CLI11_PARSE(app, argc, argv);
  troth::rma::test::run(options);
}
