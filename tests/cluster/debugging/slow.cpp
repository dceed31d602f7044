// A program for each piece of a report's advice: `slow CASE SIZE` earns it, and `slow CASE SIZE cured`
// follows it.
#include <sys/mman.h>

#include <map>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Block = std::vector<long>;
using Parts = std::vector<future<long>>;

[[gnu::noinline]] long burn(long seed, long microseconds) {
  auto state = static_cast<unsigned long>(seed);
  for (long step = 0; step < 500 * microseconds; ++step)
    state = (state ^ state >> 29) * 0x9E3779B97F4A7C15 + 1;
  return static_cast<long>(state >> 44);
}

long total(const std::vector<long>& parts) { return std::accumulate(parts.begin(), parts.end(), 0L); }
long add(long left, long right) { return left + right; }

future<long> sum_of(int count, const auto& part) {
  Parts parts;
  for (int index = 0; index < count; ++index) parts.push_back(part(index));
  return spawn<total>(parts);
}

troth::hints on(int machine) { return {.place = troth::on_machine(machine), .pinned = true}; }

long sample(int index) { return burn(index, 1000); }
long survey(int count) {
  long sum = 0;
  for (int index = 0; index < count; ++index) sum += sample(index);
  return sum;
}
future<long> chain(int size, bool cured) {
  return cured ? troth::parallel_reduce<sample, add>({0, size}) : spawn<survey>(size);
}

future<long> pinned(int size, bool cured) {
  return sum_of(size, [&](int index) { return spawn<sample>({.pinned = !cured}, index); });
}

future<long> crowded(int size, bool cured) {
  return sum_of(size, [&](int index) { return spawn<sample>(on(cured ? index : index % 2), index); });
}

long step(long last) { return burn(last, 10); }
future<long> packets(int size, bool cured) {
  return sum_of(4, [&](int lane) {
    future<long> last = troth::ready<long>(lane);
    for (int index = 0; index < 10 * size; ++index) last = spawn<step>(on(lane + (cured ? 0 : index)), last);
    return last;
  });
}

Block make(int index) { return Block(1 << 17, burn(index, 100)); }
long use(const Block& block) { return burn(block.back(), 100); }
future<long> values(int size, bool cured) {
  return sum_of(size, [&](int index) {
    return spawn<use>(on(index + (cured ? 0 : 1)), spawn<make>(on(index), index));
  });
}

long use_own(const troth::buffer<long>& block) { return burn(block[0], 1000); }
troth::buffer<long> own_block(int index) {
  troth::buffer<long> block(1 << 17);
  std::fill_n(block.mutable_data(), block.size(), index);
  return block;
}
long make_and_use(int index) { return use_own(own_block(index)); }
future<long> arguments(int size, bool cured) {
  return sum_of(size, [&](int index) {
    return cured ? spawn<make_and_use>(on(index), index) : spawn<use_own>(on(index), own_block(index));
  });
}

long look_up(const std::map<int, long>& table, int index) { return burn(table.at(index % 100), 500); }
future<long> copies(int size, bool cured) {
  std::map<int, long> table;
  for (int key = 0; key < 20'000; ++key) table[key] = key;
  const auto shared = troth::ready(table);
  return sum_of(
      size, [&](int index) { return cured ? spawn<look_up>(shared, index) : spawn<look_up>(table, index); });
}

[[gnu::noinline]] long count_leaves(long leaves) {
  return leaves == 1 ? burn(1, 0) + 1 : count_leaves(leaves / 2) + count_leaves(leaves - leaves / 2);
}
future<long> branch(long leaves, long grain) {
  if (leaves <= grain) return troth::ready(count_leaves(leaves));
  return spawn<add>(spawn<branch>(leaves / 2, grain), spawn<branch>(leaves - leaves / 2, grain));
}
future<long> tiny(int size, bool cured) { return branch(10'000L * size, cured ? 10'000 : 1); }

long threaded(int index, int threads) {
  std::vector<long> parts(8);
  const auto share = [&](int first) {
    for (int part = first; part < 8; part += threads) parts[part] = burn(index + part, 500);
  };
  std::vector<std::jthread> helpers;
  for (int first = 1; first < threads; ++first) helpers.emplace_back(share, first);
  share(0);
  helpers.clear();
  return total(parts);
}
future<long> threads(int size, bool cured) {
  return sum_of(size, [&](int index) { return spawn<threaded>(index, cured ? 1 : 8); });
}

long scratch(int index, bool is_fresh) {
  constexpr std::size_t bytes = 8 << 20;
  thread_local std::vector<char> kept(bytes);
  char* const room = is_fresh ? static_cast<char*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))
                              : kept.data();
  std::fill_n(room, bytes, static_cast<char>(index));
  const long result = burn(room[index], 200);
  if (is_fresh) munmap(room, bytes);
  return result;
}
future<long> kernel(int size, bool cured) {
  return sum_of(size, [&](int index) { return spawn<scratch>(index, !cured); });
}

// Its cure is a larger --memory.
long roomy(int index) {
  troth::buffer<long> room(5 << 20);
  room.mutable_data()[0] = index;
  return burn(room[0], 10'000);
}
future<long> memory(int size, bool /*cured*/) {
  return sum_of(size, [](int index) { return spawn<roomy>(index); });
}

future<long> root(std::vector<std::string> words) {
  const std::map<std::string, future<long> (*)(int, bool)> cases{
      {"chain", chain},     {"pinned", pinned},       {"crowded", crowded}, {"packets", packets},
      {"values", values},   {"arguments", arguments}, {"copies", copies},   {"tiny", tiny},
      {"threads", threads}, {"kernel", kernel},       {"memory", memory}};
  return cases.at(words.at(0))(std::stoi(words.at(1)), words.size() > 2);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
