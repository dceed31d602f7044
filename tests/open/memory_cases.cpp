// Jobs whose live data is small, and whose garbage is several times a budget of 64 MiB.
// Usage: memory_cases cycles | loop | spin_lock | padding RELEASE_FILE
#include <atomic>
#include <cstring>
#include <filesystem>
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

std::atomic_flag library;

int consume_under_lock(int count, const Block& block) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  while (library.test_and_set()) std::this_thread::yield();
  library.clear();
  return consume(count, block);
}

future<int> spin_lock() {
  future<int> count = troth::ready(0);
  for (int index = 0; index < blocks / 3; ++index) {
    while (library.test_and_set()) std::this_thread::yield();
    Block block(block_bytes);
    library.clear();
    count = spawn<consume_under_lock>(count, std::move(block));
  }
  return count;
}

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
  if (arguments.at(0) == "spin_lock") return spawn<spin_lock>();
  return arguments.at(0) == "cycles" ? spawn<cycles>() : spawn<loop>();
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
