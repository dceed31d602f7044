// pacer WAY: a driver that gets ahead of its workers or its checkpoints. It prints a line at each step, and
// where it awaits a folder, the test makes that.
#include <csignal>
#include <filesystem>
#include <iostream>
#include <numeric>
#include <thread>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::remote;

long await_folder(const std::string& path) {
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return 0;
}
long add(long left, long right) { return left + right; }
long total(const std::vector<long>& all) { return std::accumulate(all.begin(), all.end(), 0L); }
future<long> add_later(const future<long>& gate, long more) { return troth::spawn<add>(gate, more); }
future<long> chain(future<long> last, int length) {
  while (length-- > 0) last = troth::spawn<add>(last, 1);
  return last;
}
future<long> choose(const troth::memo& table, int n, int k) {
  if (k == 0 || k == n) return troth::ready(1L);
  return troth::spawn<add>(table.spawn<choose>(table, n - 1, k - 1), table.spawn<choose>(table, n - 1, k));
}
troth::memo new_table() { return {}; }
std::vector<char> block(int seed) { return std::vector<char>(20 << 20, static_cast<char>(seed)); }

std::string here(const char* name) { return std::filesystem::absolute(name); }
void say(const auto& what) { std::cout << what << std::endl; }

// One call's many tasks are no backlog of the driver's.
void beside_a_long_call(troth::driver& cluster) {
  const remote<long> gate = cluster.call<await_folder>(here("release"));
  const remote<long> long_call = cluster.call<chain>(gate, 6000);
  remote<long> count = cluster.call<add>(0, 0);
  for (int i = 0; i < 10000; ++i) count = cluster.call<add>(count, 1);
  say(count.get());
  say(long_call.get());
}

// Calls that have become other tasks still are, and neither a get nor a release waits behind them.
void behind_held_calls(troth::driver& cluster) {
  const remote<long> early = cluster.call<add>(1, 2);
  const remote<long> gate = cluster.call<await_folder>(here("release"));
  remote<long> last;
  for (int i = 0; i < 9000; ++i) last = cluster.call<add_later>(gate, i);
  say(early.get());
  say(last.get());
}

// Its log is several times what stays in memory, with arguments and witnesses.
void past_the_log(troth::driver& cluster) {
  remote<long> count = cluster.call<add>(0, 0);
  say(count.get());
  await_folder(here("go"));
  const remote<std::vector<char>> ballast = cluster.call<block>(1);
  for (long i = 1; i <= 40000; ++i) {
    count = cluster.call<add>(count,
                              i % 1000 == 0 ? cluster.call<total>(std::vector<long>(20000, i % 7)).get() : 1);
  }
  say(count.get());
  await_folder(here("release"));
  say(cluster.call<add>(count, 0).get());
}

void drop_while_idle(troth::driver& cluster) {
  std::vector<remote<long>> all(40000);
  for (remote<long>& each : all) each = cluster.call<add>(1, 1);
  say(all.back().get());
  await_folder(here("go"));
  all.clear();
  say(cluster.call<add>(40, 2).get());
}

void read_beside_a_memo(troth::driver& cluster) {
  const remote<troth::memo> table = cluster.call<new_table>();
  const remote<long> value = cluster.call<choose>(table, 20, 10);
  say(value.get());
  while (!std::filesystem::exists(here("release"))) value.get();
  say(cluster.call<choose>(table, 60, 30).get());
}

}  // namespace

int main(int argc, char** argv) {
  (void)std::signal(SIGXFSZ, SIG_IGN);  // so that a limit on files is as a full disk
  troth::driver cluster(argc, argv);
  const std::string way = argv[1];
  if (way == "beside") beside_a_long_call(cluster);
  if (way == "behind") behind_held_calls(cluster);
  if (way == "log") past_the_log(cluster);
  if (way == "drop") drop_while_idle(cluster);
  if (way == "memo") read_beside_a_memo(cluster);
}
