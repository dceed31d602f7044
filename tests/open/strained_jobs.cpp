// strained_jobs CASE FOLDER 1|0, where 0 leaves the bug's trigger out. They are sized for 64 MiB.
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Small = std::vector<char>;
using Folder = const std::string&;

long await_gate(Folder folder, long /*earlier*/) {
  std::filesystem::create_directory(folder + "/reached");
  while (!std::filesystem::exists(folder + "/gate")) usleep(10'000);
  return 0;
}

Small make_small() { return Small(1500); }
template <class T>
long count(const std::vector<T>& values, long /*earlier*/) {
  return std::ssize(values);
}
long open_gate(Folder folder) { return std::filesystem::create_directory(folder + "/gate") ? 1 : 0; }

// Each batch stays until the last is whole.
future<long> grow(Folder folder, std::vector<future<Small>> kept, long /*earlier*/) {
  if (kept.size() >= 32'000) return spawn<count<Small>>(kept, open_gate(folder));
  std::vector<future<Small>> batch;
  while (batch.size() < 2000) batch.push_back(kept.emplace_back(spawn<make_small>()));
  return spawn<grow>(folder, std::move(kept), spawn<count<Small>>(batch, 0));
}
future<long> beside_a_poll(Folder folder, bool triggers) {
  if (triggers) (void)spawn<await_gate>(folder, 0);
  return grow(folder, {}, 0);
}

struct Link {
  Small bytes;
  future<Link> next;
};

future<long> read_slowly(const Link& link) {
  usleep(200);
  return link.bytes.empty() ? troth::ready(0L) : spawn<read_slowly>(link.next);
}

void write_list(troth::promise<Link> next, long links) {
  for (; links > 0; --links) {
    troth::promise<Link> later;
    next.set_value(Link{make_small(), later.get_future()});
    next = std::move(later);
  }
  next.set_value(Link{});
}

future<long> small_loop(Folder /*folder*/, bool triggers) {
  troth::promise<Link> first;
  future<long> read = spawn<read_slowly>(first.get_future());
  (void)spawn<write_list>(std::move(first), triggers ? 100'000 : 10'000);
  return read;
}

using Copies = std::vector<troth::buffer<char>>;
Copies share(long bytes) {
  Copies copies(1000, troth::buffer<char>(bytes));
  return copies;
}

future<long> shared_buffers(Folder folder, bool triggers) {
  std::vector<future<Copies>> all;
  while (all.size() < 300) all.push_back(spawn<share>(triggers ? 256 : 1024));
  return spawn<count<Copies>>(all, spawn<await_gate>(folder, spawn<count<Copies>>(all, 0)));
}

troth::buffer<char> fill(long bytes) {
  troth::buffer<char> block(bytes);
  std::fill_n(block.mutable_data(), block.size(), 1);
  return block;
}

// It awaits copies of its futures, so that the blocks can be evicted.
troth::task<long> await_each_twice(std::string folder, long bytes) {
  std::vector<future<troth::buffer<char>>> blocks;
  while (blocks.size() < 60) co_await future(blocks.emplace_back(spawn<fill>(bytes)));
  long sum = co_await spawn<await_gate>(folder, 0);
  for (const future<troth::buffer<char>>& block : blocks) sum += (co_await future(block))[0];
  co_return sum;
}
future<long> awaited_blocks(Folder folder, bool triggers) {
  return spawn<await_each_twice>(folder, triggers ? 2 << 20 : 256 << 10);
}

long make_promises_and_wait(Folder folder, long promises) {
  while (promises-- > 0) (void)troth::ready(promises);
  return await_gate(folder, 0);
}
future<long> many_promises(Folder folder, bool triggers) {
  return spawn<make_promises_and_wait>(folder, triggers ? 100'000 : 100);
}

long read_late(const troth::buffer<char>& block, long /*gate*/) { return block[0]; }

// Each turn's arguments stay until its loop has ended. The turns go on until the gate opens.
future<long> turn(Folder folder, long blocks, long /*earlier*/) {
  if (std::filesystem::exists(folder + "/gate")) return troth::ready(0L);
  troth::promise<long> ended;
  std::vector<future<long>> read;
  for (long index = 0; index < blocks; ++index) {
    troth::buffer<char> block(512 << 10);
    std::fill_n(block.mutable_data(), block.size(), 1);
    read.push_back(
        spawn<read_late>({.place = troth::on_machine(index)}, std::move(block), ended.get_future()));
    if (index == blocks / 8) std::filesystem::create_directory(folder + "/reached");
  }
  ended.set_value(0);
  return spawn<turn>(folder, blocks, spawn<count<long>>(read, 0));
}
future<long> keep_busy(Folder folder) {
  usleep(10'000);
  return std::filesystem::exists(folder + "/gate") ? troth::ready(0L) : spawn<keep_busy>(folder);
}
future<long> large_arguments(Folder folder, bool triggers) {
  (void)spawn<keep_busy>(folder);
  return spawn<turn>(folder, triggers ? 800 : 16, 0);
}

future<long> root(const std::vector<std::string>& words) {
  const std::map<std::string, future<long> (*)(Folder, bool)> cases{
      {"beside_a_poll", beside_a_poll},   {"small_loop", small_loop},
      {"shared_buffers", shared_buffers}, {"awaited_blocks", awaited_blocks},
      {"many_promises", many_promises},   {"large_arguments", large_arguments}};
  return cases.at(words.at(0))(words.at(1), words.at(2) == "1");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
