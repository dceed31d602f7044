// What a driver's calls cost. Run it directly for this host, or under `troth drive`. It checks every answer.
//
//   calls-bench [MEGABYTES of the array, 1000]
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <numeric>
#include <troth/driver.hpp>

namespace {

using Word = std::uint64_t;

Word next(Word word) { return word + 1; }
Word add(Word left, Word right) { return left + right; }
troth::buffer<Word> keep(troth::buffer<Word> array) { return array; }
Word last_of(const troth::buffer<Word>& array) { return array[array.size() - 1]; }
Word peak_kilobytes() {
  std::ifstream status("/proc/self/status");
  Word kilobytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kilobytes;
  }
  return kilobytes;
}

void check(bool is_right) {
  if (!is_right) throw std::logic_error("a wrong answer");
}

template <class Action>
double seconds_of(const Action& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void time_round_trips(troth::driver& cluster) {
  std::vector<double> trips;
  for (double spent = 0; spent < 2 && trips.size() < 20'000; spent += trips.back())
    trips.push_back(seconds_of([&] { check(cluster.call<next>(trips.size()).get() == trips.size() + 1); }));
  std::ranges::sort(trips);
  fmt::print("a call and its get: median {:.1f} us, 99th percentile {:.1f} us\n",
             1e6 * trips[trips.size() / 2], 1e6 * trips[trips.size() * 99 / 100]);
}

void time_flood(troth::driver& cluster, Word calls) {
  const double seconds = seconds_of([&] {
    std::vector<troth::remote<Word>> chains(16, cluster.call<next>(0));
    for (Word i = 0; i < calls; ++i) chains[i % 16] = cluster.call<add>(chains[i % 16], 2);
    for (const auto& chain : chains) check(chain.get() == 1 + calls / 8);
  });
  fmt::print(
      "{} calls, not awaited: {:.0f} a second; peak MB {:.1f} in the driver, {:.1f} in its first node\n",
      calls, 1.0 * calls / seconds, 1e-3 * peak_kilobytes(),
      1e-3 * cluster.call<peak_kilobytes>({.place = troth::on_node(0), .pinned = true}).get());
}

void time_array(troth::driver& cluster, Word bytes) {
  const Word count = bytes / sizeof(Word);
  troth::buffer<Word> array(count);
  std::iota(array.mutable_data(), array.mutable_data() + count, 1);
  constexpr troth::hints first{.place = troth::on_node(0), .pinned = true};
  troth::remote<troth::buffer<Word>> there;
  const double in = seconds_of([&] {
    there = cluster.call<keep>(first, std::move(array));
    check(cluster.call<last_of>(first, there).get() == count);
  });
  troth::buffer<Word> back;
  const double out = seconds_of([&] { back = there.get(); });
  check(std::accumulate(back.begin(), back.end(), Word{0}) == count * (count + 1) / 2);
  fmt::print("an array of {} MB: {:.2f} GB/s in, {:.2f} GB/s out\n", bytes / 1'000'000, 1e-9 * bytes / in,
             1e-9 * bytes / out);
}

}  // namespace

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);
  fmt::print("the first call: {:.3f} s\n", seconds_of([&] { check(cluster.call<next>(1).get() == 2); }));
  time_flood(cluster, 10'000);
  time_flood(cluster, 1'000'000);
  time_round_trips(cluster);
  time_array(cluster, 1'000'000 * (argc > 1 ? std::stoull(argv[1]) : 1000));
}
