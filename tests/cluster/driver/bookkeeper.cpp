// Usage: bookkeeper FILE. Four threads make random and uneven calls until FILE exists. Each line of the
// output is a record: "get EXPECTED FOUND", or "emit NAME CONTENTS".
#include <chrono>
#include <filesystem>
#include <iostream>
#include <mutex>
#include <numeric>
#include <random>
#include <thread>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

namespace {

using troth::driver;
using Word = std::uint64_t;
using Run = troth::buffer<Word>;  // of consecutive numbers

Word mix(Word left, Word right) { return (left ^ left >> 29) * 0x9e3779b97f4a7c15 + right + 1; }
Run make(Word first, Word size) {
  Run run(size);
  std::iota(run.mutable_data(), run.mutable_data() + size, first);
  return run;
}
Word first_of(const Run& run) {
  for (Word i = 0; i < run.size(); ++i) {
    if (run[i] != run[0] + i) throw std::runtime_error("damaged");
  }
  return run[0];
}
Run join(const Run& left, const Run& right, Word size) {
  return make(mix(first_of(left), first_of(right)), size);
}
Run advance(Run from) {
  Run to = troth::writable(std::move(from));
  for (Word& each : std::span(to.mutable_data(), to.size())) ++each;
  return to;
}
Run dawdle(Run run) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return run;
}
troth::task<Run> spread(troth::future<Run> input) {
  const Word first = first_of(co_await input);
  const auto left = troth::spawn<make>({.place = troth::on_machine(first)}, first, 50);
  const auto right = troth::spawn<make>({.place = troth::on_machine(first + 1)}, 7, 50);
  co_return co_await troth::spawn<join>(left, right, 1);
}
Run refuse() { throw std::runtime_error("refused"); }
void save(const std::string& name, const Run& run) { troth::emit(name, std::to_string(first_of(run))); }

// A remote, and what it must give.
struct Entry {
  troth::remote<Run> run;
  Word first = 0;
  Word size = 0;
  bool is_refused = false;
};

std::string describe(Word first, Word size) { return std::to_string(first) + '/' + std::to_string(size); }

void record(const std::string& line) {
  static std::mutex mutex;
  const std::lock_guard hold(mutex);
  std::cout << line << std::endl;
}

void get(const Entry& entry) {
  std::string found;
  try {
    const Run run = entry.run.get();
    found = describe(first_of(run), run.size());
  } catch (const troth::error& error) {
    found = std::string_view(error.what()).starts_with("refused") ? "refused" : error.what();
  }
  record("get " + (entry.is_refused ? "refused" : describe(entry.first, entry.size)) + ' ' + found);
}

Entry call_any(std::mt19937_64& random, const Entry& left, const Entry& right) {
  const troth::hints wishes{.priority = random() % 5,
                            .place = troth::on_machine(random() % 3 != 0 ? 1 : random()),
                            .pinned = random() % 5 == 0,
                            .group = random() % 30 == 0,
                            .droppable = random() % 20 == 0};
  const Word first = random();
  const Word size = 1 + random() % (random() % 20 == 0 ? 20'000 : 30);
  const Word draw = random() % 200;
  if (draw == 0) return {driver::call<refuse>(wishes), 0, 0, true};
  if (draw == 1) return {driver::call<dawdle>(wishes, left.run), left.first, left.size, left.is_refused};
  if (draw < 12) return {driver::call<spread>(wishes, left.run), mix(left.first, 7), 1, left.is_refused};
  if (draw < 30) return {driver::call<advance>(wishes, make(first, size)), first + 1, size};
  if (draw < 70) return {driver::call<make>(wishes, first, size), first, size};
  if (draw < 110) {
    return {driver::call<advance>(wishes, driver::call<advance>(left.run)), left.first + 2, left.size,
            left.is_refused};
  }
  return {driver::call<join>(wishes, left.run, right.run, size), mix(left.first, right.first), size,
          left.is_refused || right.is_refused};
}

class Books {
 public:
  Books() {
    for (Word i = 0; i < 2 * half; ++i) {
      const Word size = i < half ? 4 : 200'000;
      entries_.push_back(
          {driver::call<make>({.place = troth::on_machine(1), .pinned = true}, i, size), i, size});
    }
  }

  // The first thread seldom waits. The later entries are large, seldom read and never replaced.
  void keep(Word thread, const std::string& stop) {
    std::mt19937_64 random(thread);
    for (Word turn = 0; !std::filesystem::exists(stop); ++turn) {
      const Entry left = pick(random() % (turn % 200 == 1 ? 2 * half : half));
      Entry made = call_any(random, left, pick(random() % 8));
      if (random() % (thread == 0 ? 500 : 4 * thread) == 0) get(turn % 8 == 0 ? left : made);
      if (turn % 500 == 0 && !made.is_refused) {
        const std::string name = std::to_string(thread) + '-' + std::to_string(turn);
        driver::call<save>(name, made.run);
        record("emit " + name + ' ' + std::to_string(made.first));
      }
      const std::lock_guard hold(mutex_);
      std::swap(entries_[random() % half], made);
    }
  }

  void get_all() const { std::ranges::for_each(entries_, get); }

 private:
  static constexpr Word half = 100;

  Entry pick(Word number) {
    const std::lock_guard hold(mutex_);
    return entries_[number];
  }

  std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace

int main(int argc, char** argv) {
  const driver cluster(argc, argv);
  Books books;
  std::vector<std::jthread> threads;
  for (Word thread = 0; thread < 4; ++thread)
    threads.emplace_back([&, thread] { books.keep(thread, argv[1]); });
  threads.clear();
  books.get_all();
}
