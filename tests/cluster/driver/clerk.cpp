// A driver that takes one order a line on its standard input, and answers each with a line.
#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <map>
#include <numeric>
#include <sstream>
#include <thread>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

namespace {

using troth::buffer;
using troth::future;
using troth::remote;
using Word = std::uint64_t;
using Tile = std::vector<Word>;

int changed_by_main = 1;

Word mix(Word word) { return (word ^ word >> 29) * 0x9e3779b97f4a7c15 + 1; }
Tile build(Word seed, std::size_t size) {
  Tile tile(size);
  for (Word& each : tile) each = seed = mix(seed);
  return tile;
}
Tile step(const Tile& own, const Tile& left, Word turn) {
  Tile next(own.size());
  for (std::size_t i = 0; i < own.size(); ++i) next[i] = mix(own[i] + left[i] + turn);
  return next;
}
Word sum(const Tile& tile) { return std::accumulate(tile.begin(), tile.end(), Word{0}); }
Word sum_all(const std::vector<Tile>& tiles) {
  Word total = 0;
  for (const Tile& tile : tiles) total = mix(total) + sum(tile);
  return total;
}
Word add(Word left, Word right) { return left + right; }
future<Word> fib(int n) {
  return n < 2 ? troth::ready(static_cast<Word>(n))
               : troth::spawn<add>(troth::spawn<fib>(n - 1), troth::spawn<fib>(n - 2));
}
future<Word> pass_on(future<Word> unread) { return unread; }
Word refuse(int code) { throw std::runtime_error("refused " + std::to_string(code)); }
int read_global() { return changed_by_main; }
Word dawdle(const Tile& tile, int microseconds) {
  std::this_thread::sleep_for(std::chrono::microseconds(microseconds));
  return tile.size();
}
Word crash() {
  (void)std::signal(SIGABRT, SIG_DFL);  // the report of a crash allocates, which would stop a sanitizer first
  std::abort();
}
Word read_input() { return std::getchar(); }
Word read_clock() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
Word await_folder(const std::string& path) {
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return 1;
}
Word fit(const std::string& folder) {
  return reinterpret_cast<int (*)()>(dlsym(dlopen((folder + "/libfit.so").c_str(), RTLD_NOW), "fit"))();
}
void note(const std::string& name) { troth::emit(name, name); }
buffer<double> twice(buffer<double> from) {
  buffer<double> to = troth::writable(std::move(from));
  for (double& each : std::span(to.mutable_data(), to.size())) each *= 2;
  return to;
}
void hold_for_ever(troth::promise<Word> /*own*/, Word /*its_value*/) {}
future<Word> deadlock() {
  troth::promise<Word> stuck({.label = "stuck"});
  future<Word> value = stuck.get_future();
  troth::spawn<hold_for_ever>(std::move(stuck), value);
  return value;
}

// Its padding differs in every run.
struct Padded {
  char tag;
  Word value;
};
buffer<Padded> padded() {
  buffer<Padded> all(4);
  for (Padded& each : std::span(all.mutable_data(), all.size())) {
    const std::array noise{read_clock(), read_clock()};
    std::memcpy(&each, noise.data(), sizeof each);
    each.tag = 'p';
    each.value = 7;
  }
  return all;
}

void expect(bool holds, const char* what) {
  if (!holds) throw std::logic_error(what);
}
template <class Action>
void expect_error(const std::string& words, const Action& action) {
  try {
    action();
  } catch (const troth::error& error) {
    return expect(std::string(error.what()).find(words) != std::string::npos, error.what());
  }
  throw std::logic_error("no error said: " + words);
}

void try_calls(troth::driver& cluster) {
  expect(cluster.call<read_global>().get() == 1, "a task saw what main() had changed");
  const remote<Word> number = cluster.call<fib>({.priority = 3, .place = troth::on_machine(1)}, 15);
  expect(cluster.call<add>(number, 1).get() == 611 && number.get() == 610, "a remote as an argument");
  expect(cluster.call<pass_on>({.droppable = true}, number).get() == 610, "a remote for a future");
  const std::vector tiles{cluster.call<build>(1, 100'000), cluster.call<build>({.group = true}, 2, 0)};
  expect(cluster.call<sum_all>(tiles).get() == sum_all({build(1, 100'000), {}}), "a vector of remotes");
  expect(tiles[0].get() == build(1, 100'000), "a large vector");
  expect(cluster.call<sum>(Tile{4, 5}).get() == 9, "a temporary");

  buffer<double> own(300'000);
  double* const elements = own.mutable_data();
  std::iota(elements, elements + own.size(), 0.0);
  const remote<buffer<double>> doubled = cluster.call<twice>(own);
  elements[299'999] = -1;
  expect(doubled.get()[299'999] == 599'998, "a buffer that was changed after the call");
  expect(cluster.call<twice>(buffer<double>()).get().empty(), "an empty buffer");

  const remote<void> nothing = cluster.call<[] {}>();
  nothing.get();
  expect(cluster.call<[](troth::done) { return 3; }>(troth::when_done(nothing)).get() == 3,
         "a call after another");

  const remote<Word> failed = cluster.call<refuse>(7);
  expect_error("refused 7; thrown for promise", [&] { failed.get(); });
  expect_error("clerk.cpp:", [&] { cluster.call<add>(failed, 1).get(); });
  expect_error("empty remote", [&] { cluster.call<add>(remote<Word>(), 1); });
  expect_error("empty remote", [] { remote<Word>().get(); });
  expect_error("only one", [] { const troth::driver second(0, nullptr); });

  if (const pid_t child = fork(); child != 0) {
    int status = 0;
    expect(waitpid(child, &status, 0) == child && status == 0, "a forked child");
  } else {
    expect_error("forked", [&] { number.get(); });
    _exit(0);
  }
  expect(number.get() == 610, "a remote after a fork");
}

// Compares every step with a plain loop's, until `stop` exists.
Word run_loop(troth::driver& cluster, Word seed, const std::string& stop) {
  constexpr std::size_t width = 6;
  std::vector<Tile> plain;
  std::vector<remote<Tile>> tiles;
  for (Word i = 0; i < width; ++i) {
    plain.push_back(build(seed + i, 2000));
    tiles.push_back(cluster.call<build>({.place = troth::on_machine(i)}, seed + i, 2000));
  }
  const remote<Tile> first = tiles[1];
  for (Word turn = 0;; ++turn) {
    const bool is_last = std::filesystem::exists(stop);
    const std::vector before = tiles;
    const std::vector plain_before = plain;
    for (Word i = 0; i < width; ++i) {
      const Word left = (i + width - 1) % width;
      tiles[i] = cluster.call<step>({.place = troth::on_machine(i)}, before[i], before[left], turn);
      plain[i] = step(plain_before[i], plain_before[left], turn);
    }
    if (turn % 3 == 0 || is_last) expect(cluster.call<sum_all>(tiles).get() == sum_all(plain), "a step");
    if (!is_last) continue;
    expect(first.get() == build(seed + 1, 2000), "the oldest remote");
    return turn;
  }
}

// The task that awaits `folder` keeps finish() from returning.
void race_with_finish(troth::driver& cluster, const std::string& folder) {
  const remote<Word> slow = cluster.call<await_folder>(folder);
  const std::jthread finisher([] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    troth::driver::finish();
  });
  const std::jthread caller([&] {
    expect_error("is ending", [&] {
      for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) cluster.call<add>(1, 1);
    });
    std::filesystem::create_directory(folder);
  });
  expect(slow.get() == 1, "a get that finish() had overtaken");
}

std::string obey(troth::driver& cluster, std::map<std::string, remote<Word>>& named,
                 const std::string& line) {
  std::istringstream words(line);
  std::string verb;
  std::string name;
  Word number = 0;
  words >> verb >> name >> number;
  if (verb == "calls") try_calls(cluster);
  if (verb == "loops") {
    std::vector<std::jthread> threads;
    for (Word seed = 0; seed < number; ++seed)
      threads.emplace_back([&, seed] { run_loop(cluster, 100 * seed, name); });
  }
  if (verb == "flood") {
    remote<Word> total = cluster.call<add>(0, 0);
    for (Word i = 0; i < number; ++i) total = cluster.call<add>(total, 1);
    named[name] = total;
  }
  if (verb == "hoard") {  // so many values of 4 MB, each sent, kept and read back
    std::vector<remote<Tile>> tiles;
    const Tile zeros(500'000);
    for (Word i = 0; i < number; ++i)
      tiles.push_back(cluster.call<step>({.place = troth::on_machine(i)}, build(i, zeros.size()), zeros, 0));
    for (Word i = 0; i < number; ++i)
      expect(tiles[i].get() == step(build(i, zeros.size()), zeros, 0), "a hoard");
  }
  if (verb == "backlog") {  // so many calls with `name` words each, which the second machine is slow to run
    const Tile tile(std::stoul(name));
    constexpr troth::hints far{.place = troth::on_machine(1), .pinned = true};
    for (Word i = 0; i < number; ++i) cluster.call<dawdle>(far, tile, static_cast<int>(tile.size() / 20));
  }
  if (verb == "fib") named[name] = cluster.call<fib>(static_cast<int>(number));
  if (verb == "clock") named[name] = cluster.call<read_clock>();
  if (verb == "await")
    named[name] = cluster.call<await_folder>({.place = troth::on_machine(number), .pinned = true}, name);
  if (verb == "fit")
    named[name] = cluster.call<fit>({.place = troth::on_machine(number), .pinned = true}, name);
  if (verb == "deadlock") named[name] = cluster.call<deadlock>();
  if (verb == "next") named[name + "+"] = cluster.call<add>(named.at(name), 1);
  if (verb == "padded") expect(cluster.call<padded>().get()[3].value == 7, "padding");
  if (verb == "emit") cluster.call<note>(name);
  if (verb == "crash") named[name] = cluster.call<crash>();
  if (verb == "input") named[name] = cluster.call<read_input>();
  if (verb == "fork" && fork() == 0) _exit(pause());
  if (verb == "race") race_with_finish(cluster, name);
  if (verb == "finish") troth::driver::finish();
  if (verb == "exit") std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  if (verb == "drop") named.erase(name);
  return verb == "get" ? std::to_string(named.at(name).get()) : "ok";
}

}  // namespace

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);
  changed_by_main = 2;
  std::map<std::string, remote<Word>> named;
  for (std::string line; std::getline(std::cin, line);) {
    try {
      std::cout << obey(cluster, named, line) << std::endl;
    } catch (const troth::error& error) {
      std::cout << "error: " << error.what() << std::endl;
    }
  }
}
