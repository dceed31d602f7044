// Jobs whose errors, critical paths and traces are easy to report wrongly.
// Usage: mishaps CASE RELEASE_FILE
#include <filesystem>
#include <map>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::future;
using troth::report;
using troth::spawn;
using troth::task;

long step(long count) {
  std::this_thread::sleep_for(10ms);
  return count + 1;
}

future<long> chain() {
  future<long> count = troth::ready(0L);
  for (int i = 0; i < 50; ++i) count = spawn<step>(count);
  return count;
}

// It keeps its worker from ever resting.
long hold(const std::string& release_file, long count) {
  std::filesystem::create_directory(release_file + ".held");
  while (!std::filesystem::exists(release_file)) std::this_thread::sleep_for(10ms);
  return count;
}

long plus(long left, long right) { return left + right; }
long refuse(long /*after*/) { throw troth::user_error("a cell is inverted"); }
long fail(long number) { throw std::runtime_error(number < 0 ? "the unread one" : "a caught one"); }
report nothing(long /*after*/) { return {}; }
troth::buffer<char> piece(long /*after*/) { return troth::buffer<char>(1); }

task<long> catch_error(future<long> failing) {
  try {
    co_return co_await failing;
  } catch (const troth::error&) {
    co_return 1;
  }
}

future<long> alike(const std::string& /*release_file*/) {
  for (long i = 0; i < 5; ++i) spawn<refuse>(i);
  return spawn<catch_error>(spawn<refuse>(5L));
}

future<long> catch_on_next_machine(long count) {
  future<long> sum = troth::ready(0L);
  for (long i = 0; i < count; ++i) {
    sum = spawn<plus>(sum, spawn<catch_error>({.place = troth::on_machine(1), .pinned = true},
                                              spawn<fail>({.pinned = true}, i)));
  }
  return sum;
}

future<long> catch_elsewhere(const std::string& /*release_file*/) {
  future<long> sum = catch_on_next_machine(5000);
  spawn<fail>({.pinned = true}, spawn<plus>(sum, -10'000L));
  return sum;
}

task<long> catch_in_rounds() {
  long sum = 0;
  for (int round = 0; round < 200; ++round) sum += co_await catch_on_next_machine(100);
  spawn<fail>({.pinned = true}, -1L);
  co_return sum;
}

// On one worker, all are thrown before any is caught.
template <int catches>
task<long> catch_late() {
  std::vector<future<long>> failures;
  for (long i = 0; i < 5000; ++i) failures.push_back(spawn<fail>(i));
  spawn<fail>({.priority = 1}, -1L);
  long sum = co_await spawn<plus>({.priority = 2}, 0L, 0L);
  for (int round = 0; round < catches; ++round) {
    for (const future<long>& failure : failures) sum += co_await catch_error(failure);
  }
  co_return sum;
}

task<long> pass_on(future<long> failing) { co_return co_await failing; }

// The unread one is awaited, but only by a task that ends with it.
task<long> pass_on_late(unsigned machine) {
  std::vector<future<long>> failures;
  for (long i = 0; i < 5000; ++i) failures.push_back(spawn<fail>({.pinned = true}, i));
  const future<long> unread = spawn<fail>({.priority = 1, .pinned = true}, -1L);
  long sum = co_await spawn<plus>({.priority = 2, .pinned = true}, 0L, 0L);
  spawn<pass_on>({.place = troth::on_machine(machine), .pinned = true}, unread);
  for (const future<long>& failure : failures) sum += co_await catch_error(failure);
  co_return sum;
}

template <unsigned machine>
future<long> pass_on_late_at(const std::string& /*release_file*/) {
  return spawn<pass_on_late>({.place = troth::on_machine(0), .pinned = true}, machine);
}

long count_all(const std::vector<long>& values) { return std::ssize(values); }

// The errors of two other machines are here before any but the first is caught.
task<long> catch_at_hand(std::string release_file) {
  std::vector<future<long>> failures;
  for (long i = 0; i < 6000; ++i)
    failures.push_back(spawn<fail>({.place = troth::on_machine(1 + i % 2), .pinned = true}, i));
  long sum = co_await catch_error(spawn<count_all>({.pinned = true}, failures));
  sum = co_await spawn<hold>({.pinned = true}, release_file, sum);
  for (const future<long>& failure : failures) sum += co_await catch_error(failure);
  spawn<fail>({.place = troth::on_machine(1), .pinned = true}, -1L);
  co_return sum;
}

future<long> catch_after_release(const std::string& release_file) {
  return spawn<catch_at_hand>({.pinned = true}, release_file);
}

template <auto Case>
future<long> start(const std::string& /*release_file*/) {
  return spawn<Case>({.pinned = true});
}

future<long> drop_a_promise(const std::string& release_file) {
  troth::promise<long> dropped({.label = "corner"});
  return spawn<plus>(dropped.get_future(), spawn<hold>(release_file, 0L));
}

task<long> wrap(int levels) {
  if (levels == 0) throw std::runtime_error("negative depth");
  const future<long> below = spawn<wrap>(levels - 1);
  try {
    co_return co_await below;
  } catch (const troth::error& cause) {
    throw std::runtime_error(std::string("while refining the mesh: ") + cause.what());
  }
}

struct Box {
  troth::buffer<char> data;
  std::vector<future<Box>> neighbours;
};

// Too small to be evicted.
Box child_of(future<Box> parent) { return {troth::buffer<char>(2000), {std::move(parent)}}; }
long count_one(const Box& /*child*/) { return 1; }

task<long> link_to_parents() {
  long count = 0;
  while (count < 500'000) {
    troth::promise<Box> parent;
    const future<Box> child = spawn<child_of>(parent.get_future());
    parent.set_value(Box{{}, {child}});
    count += co_await spawn<count_one>(child);
  }
  co_return count;
}

future<long> wrapped(const std::string& /*release_file*/) { return spawn<wrap>(200); }
future<long> cycles(const std::string& /*release_file*/) { return spawn<link_to_parents>(); }
future<long> held_chain(const std::string& release_file) { return spawn<hold>(release_file, chain()); }
future<long> failed_chain(const std::string& /*release_file*/) { return spawn<refuse>(chain()); }

future<report> root(const std::vector<std::string>& arguments) {
  if (arguments.at(0) == "piece") {
    report result;
    result.files.push_back({.name = "file", .pieces = {spawn<piece>(chain())}});
    return troth::ready(std::move(result));
  }
  const std::map<std::string, future<long> (*)(const std::string&)> cases{
      {"alike", alike},
      {"wrapped", wrapped},
      {"cycles", cycles},
      {"catch_elsewhere", catch_elsewhere},
      {"catch_in_rounds", start<catch_in_rounds>},
      {"catch_after_release", catch_after_release},
      {"catch_late", start<catch_late<1>>},
      {"catch_late_twice", start<catch_late<2>>},
      {"pass_on_late", pass_on_late_at<0>},
      {"pass_on_late_elsewhere", pass_on_late_at<1>},
      {"drop_a_promise", drop_a_promise},
      {"held_chain", held_chain},
      {"failed_chain", failed_chain}};
  return spawn<nothing>(cases.at(arguments.at(0))(arguments.at(1)));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
