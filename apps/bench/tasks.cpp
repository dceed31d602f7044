// What a task costs, in each way of making and joining them.
#include "bench/measure.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

Word add(Word left, Word right) { return left + right; }
Word same(Word word) { return word; }

future<Word> fib(int n) {
  if (n < 2) return troth::ready<Word>(n);
  return spawn<add>(spawn<fib>(n - 1), spawn<fib>(n - 2));
}

troth::task<Word> awaiting_fib(int n) {
  if (n < 2) co_return n;
  const future<Word> left = spawn<awaiting_fib>(n - 1);
  const Word right = co_await spawn<awaiting_fib>(n - 2);
  co_return right + co_await left;
}

template <auto Fib, int SpawnsEachCall>
future<double> run_fib(const Settings& settings) {
  const int n = settings.quick ? 20 : 34;
  const auto inner_calls = static_cast<double>(fibonacci(n + 1) - 1);
  return units_if(spawn<Fib>(n), fibonacci(n), SpawnsEachCall * inner_calls + 1);
}

future<Word> count_down(int left, Word count) {
  return left == 0 ? troth::ready(count) : spawn<count_down>(left - 1, count + 1);
}

future<double> run_forward(const Settings& settings) {
  const int length = settings.scaled(1'000'000);
  return units_if(spawn<count_down>(length, Word{0}), length, length);
}

Word triangle(Word count) { return count * (count - 1) / 2; }

future<Word> gather(int count) {
  std::vector<future<Word>> terms(count);
  for (Word i = 0; i < terms.size(); ++i) terms[i] = spawn<same>(i);
  return spawn<sum<Word>>(terms);
}

future<double> run_fan_in(const Settings& settings) {
  constexpr int inputs = 500;
  std::vector<future<Word>> sums(settings.scaled(4000));
  for (auto& one : sums) one = spawn<gather>(inputs);
  return units_if(spawn<sum<Word>>(sums), sums.size() * triangle(inputs),
                  static_cast<double>(sums.size() * inputs));
}

future<double> run_spawn_loop(const Settings& settings) {
  const int count = settings.scaled(1'000'000);
  return units_if(gather(count), triangle(count), count);
}

// The whole chain waits before its first link may run.
future<double> run_long_chain(const Settings& settings) {
  const int length = settings.scaled(1'000'000);
  troth::promise<Word> start;
  future<Word> last = start.get_future();
  for (int link = 0; link < length; ++link) last = spawn<next>(std::move(last));
  start.set_value(0);
  return units_if(last, length, length);
}

constexpr double short_task_us = 2;

future<Word> short_leaves(int count) {
  if (count > 1) return spawn<add>(spawn<short_leaves>(count / 2), spawn<short_leaves>(count - count / 2));
  burn(short_task_us);
  return troth::ready<Word>(1);
}

future<double> run_short_tasks(const Settings& settings) {
  const int count = settings.scaled(100'000) * settings.workers;
  return units_if(spawn<short_leaves>(count), count, count);
}

double short_task_efficiency(double us_each, int workers) {
  return 100 * short_task_us / (us_each * workers);
}

}  // namespace

Figure empty(const Settings& settings) { return ns_each<run_fib<fib, 3>, Cost::cpu>(settings); }
Figure coroutine(const Settings& settings) { return ns_each<run_fib<awaiting_fib, 2>, Cost::cpu>(settings); }
Figure forward(const Settings& settings) { return ns_each<run_forward, Cost::elapsed>(settings); }
Figure fan_in(const Settings& settings) { return ns_each<run_fan_in, Cost::cpu>(settings); }
Figure spawn_loop(const Settings& settings) { return ns_each<run_spawn_loop, Cost::elapsed>(settings); }
Figure long_chain(const Settings& settings) { return ns_each<run_long_chain, Cost::elapsed>(settings); }
Figure short_tasks(const Settings& settings) {
  return spawn<short_task_efficiency>(us_each<run_short_tasks>(settings), settings.workers);
}

}  // namespace bench
