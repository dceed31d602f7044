// What the coroutines of generate.py are made of, and the program that checks them. It needs one worker.
// Its arguments are the numbers of the cases to run, by default all.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <troth/troth.hpp>
#include <vector>

// NOLINTBEGIN(misc-definitions-in-headers): one file includes this
using troth::error, troth::future, troth::promise, troth::ready, troth::spawn, troth::task;

constexpr long modulus = 1009;

// What a case did besides giving its answer.
struct Log {
  long marks = 0;
  std::set<const void*> alive;
  int misuses = 0;  // of an object that was not alive

  long mark(long number) {
    marks += number + 1;
    return number;
  }
};

class Tracked {
 public:
  Tracked(Log& log, long number) : log_(log), number_(number) { log_.alive.insert(this); }
  Tracked(const Tracked& other) : Tracked(other.log_, other.number()) {}
  Tracked& operator=(const Tracked&) = delete;
  ~Tracked() { log_.misuses += log_.alive.erase(this) == 0 ? 1 : 0; }

  [[nodiscard]] long number() const {
    log_.misuses += log_.alive.contains(this) ? 0 : 1;
    return number_;
  }
  [[nodiscard]] future<long> later() const { return ready(number()); }

 private:
  Log& log_;
  long number_;
};

long combine2(long first, long second) { return (31 * first + second) % modulus; }
long combine3(long first, long second, long third) { return combine2(combine2(first, second), third); }

struct Plain {
  long first, second;
};
struct Row {
  std::vector<long> list;
  long last;
};
struct Held {
  future<long> link;
  long number;
};
struct Box {
  Tracked tracked;
  long number;
};
struct Crate {
  Box first, second;
};
struct Chain {
  long value = 0;

  [[nodiscard]] Chain add(long number) const { return {combine2(value, number)}; }
  Chain operator<<(long number) const { return add(number); }
};

long digest(const Plain& plain) { return combine2(plain.first, plain.second); }
long digest(const std::pair<long, long>& pair) { return combine2(pair.first, pair.second); }
long digest(const Row& row) { return combine3(row.list.at(0), row.list.at(1), row.last); }
long digest(const Tracked& tracked) { return tracked.number(); }
long digest(const Box& box) { return combine2(digest(box.tracked), box.number); }
long digest(const Crate& crate) { return combine2(digest(crate.first), digest(crate.second)); }
long digest(const auto& first, long second) { return combine2(digest(first), second); }
long digest_copy(Tracked first, long second) { return digest(first, second); }

template <class T>
T same(T value) {
  return value;
}
task<long> awaiting(future<long> number) { co_return co_await number; }
task<long> helper(const Box& box, long last) { co_return digest(box, co_await ready(last)); }
long fail() { throw std::runtime_error("on purpose"); }
std::vector<long> two(long first, long second) { return {first, second}; }
std::string padded(long number) { return std::string(40, ' ') + std::to_string(number); }
long number_in(const std::string& text) { return std::stol(text); }
future<long> total(const Held& held) { return spawn<combine2>(held.link, held.number); }

struct Case {
  future<long> (*start)();
  long answer;
  long marks;
};
std::map<int, Case> cases;
Log current;

#define CASE(index, answer, marks)                                                                      \
  task<long> case_##index();                                                                            \
  const bool listed_##index =                                                                           \
      cases.emplace(index, Case{[]() -> future<long> { return spawn<case_##index>(); }, answer, marks}) \
          .second;                                                                                      \
  task<long> case_##index()

// A value that was freed early would have lost its slot to one of these by the time of the last await.
task<long> still_hold(std::vector<future<long>> all) {
  std::vector<future<long>> others(8);
  for (future<long>& other : others) other = ready(-1L);
  long sum = 0;
  for (const future<long>& one : all) sum += co_await one;
  co_return sum - 138;
}

#define BEGIN                                                                                \
  Log& log = current;                                                                        \
  const future<long> a = spawn<same<long>>(100L), b = spawn<same<long>>(1L), c = ready(37L); \
  const std::vector<future<long>> all{a, b, c};                                              \
  const future<double> half = ready(0.5);                                                    \
  const future<std::string> word = ready(std::string(40, 'w'));                              \
  const std::vector<long> list{3, 4};                                                        \
  const Tracked kept(log, 9);                                                                \
  long out = 0;                                                                              \
  {
#define END                                         \
  }                                                 \
  const future<long> lost = spawn<still_hold>(all); \
  const long difference = co_await lost;            \
  co_return out + difference;

task<std::string> root(std::vector<std::string> chosen) {
  std::string faults;
  int passed = 0;
  for (const auto& [index, one] : cases) {
    const std::string name = std::to_string(index);
    if (!chosen.empty() && std::ranges::count(chosen, name) == 0) continue;
    current = {};
    const future<long> started = one.start();
    const long answer = co_await started;
    std::string fault;
    if (answer != one.answer) fault += " gave " + std::to_string(answer) + ";";
    if (current.marks != one.marks) fault += " evaluated the wrong operands;";
    if (current.misuses != 0) fault += " used or destroyed an object that was not alive;";
    if (!current.alive.empty()) fault += " left an object alive;";
    if (fault.empty()) ++passed;
    if (!fault.empty()) faults += "case " + name + fault + "\n";
  }
  if (!faults.empty()) throw std::runtime_error(faults);
  co_return std::to_string(passed) + " cases agree";
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
// NOLINTEND(misc-definitions-in-headers)
