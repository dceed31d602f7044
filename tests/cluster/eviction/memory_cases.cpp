// Jobs whose live data is small, and whose garbage is several times a budget of 64 MiB.
// Usage: memory_cases cycles | loop | coroutines | lock | remote_spawns | poll | reduction | padding FILE
#include <atomic>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <random>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Block = troth::buffer<char>;

constexpr int blocks = 300;
constexpr std::size_t block_bytes = 1 << 20;

struct Ring {
  Block contents;
  future<Ring> next;
};

int drop_a_ring() {
  troth::promise<Ring> ring;
  ring.set_value(Ring{Block(block_bytes), ring.get_future()});
  return 1;
}

troth::task<int> cycles() {
  int count = 0;
  while (count < blocks) count += co_await spawn<drop_a_ring>();
  co_return count;
}

int consume(int count, const Block& block) { return block.empty() ? count : count + 1; }

future<int> loop() {
  future<int> count = troth::ready(0);
  for (int index = 0; index < blocks; ++index)
    count = spawn<consume>(count, troth::ready(Block(block_bytes)));
  return count;
}

troth::task<int> await_block(future<Block> block) { co_return (co_await block).empty() ? 0 : 1; }
int add(int left, int right) { return left + right; }

future<int> coroutines() {
  future<int> count = troth::ready(0);
  for (int index = 0; index < blocks; ++index)
    count = spawn<add>(count, spawn<await_block>(troth::ready(Block(block_bytes))));
  return count;
}

std::mutex library;

int consume_under_lock(int count, const Block& block) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  const std::lock_guard hold(library);
  return consume(count, block);
}

future<int> lock() {
  future<int> count = troth::ready(0);
  for (int index = 0; index < blocks; ++index) {
    const std::lock_guard hold(library);
    count = spawn<consume_under_lock>(count, Block(block_bytes));
  }
  return count;
}

Block make_term(int /*index*/) {
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  return Block(4 * block_bytes);
}

Block add_terms(const Block& left, const Block& /*right*/) { return Block(left.size()); }

// Depth first it needs 13 terms, and 15 fit.
future<int> reduction() { return spawn<consume>(0, troth::parallel_reduce<make_term, add_terms>({0, 2000})); }

int count_slowly(int count) {
  std::this_thread::sleep_for(std::chrono::microseconds(50));
  return count + 1;
}

future<int> remote_spawns() {
  future<int> count = troth::ready(0);
  for (int index = 0; index < 300'000; ++index)
    count = spawn<count_slowly>({.place = troth::on_machine(1), .pinned = true}, count);
  return count;
}

std::atomic<bool> is_full;

int wait_until_full() {
  while (!is_full) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return 0;
}

// The one case with much live data.
int fill() {
  std::vector<Block> live;
  while (live.size() < 58) live.emplace_back(block_bytes);
  is_full = true;
  return 1;
}

future<int> poll() { return spawn<add>(spawn<wait_until_full>(), spawn<fill>()); }

struct Entry {
  int column;
  double weight;
};

int column_of(const Block& bytes) {
  Entry entry{};
  std::memcpy(&entry, bytes.data(), sizeof entry);
  return entry.column;
}

bool is_released(const std::string& path) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(path);
}

// Its padding differs from run to run, as a stack's does.
troth::task<int> padding(std::string release_file) {
  Entry entry;  // NOLINT(*-member-init)
  const unsigned stray = std::random_device()();
  std::memcpy(reinterpret_cast<char*>(&entry) + sizeof entry.column, &stray, sizeof stray);
  entry.column = 1;
  entry.weight = 0;
  Block bytes(sizeof entry);
  std::memcpy(bytes.mutable_data(), &entry, sizeof entry);
  const int column = co_await spawn<column_of>(std::move(bytes));
  while (!co_await spawn<is_released>(release_file)) {
  }
  co_return column;
}

future<int> root(const std::vector<std::string>& arguments) {
  if (arguments.at(0) == "padding") return spawn<padding>(arguments.at(1));
  if (arguments.at(0) == "coroutines") return spawn<coroutines>();
  if (arguments.at(0) == "lock") return spawn<lock>();
  if (arguments.at(0) == "reduction") return spawn<reduction>();
  if (arguments.at(0) == "remote_spawns") return spawn<remote_spawns>();
  if (arguments.at(0) == "poll") return spawn<poll>();
  return arguments.at(0) == "cycles" ? spawn<cycles>() : spawn<loop>();
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
