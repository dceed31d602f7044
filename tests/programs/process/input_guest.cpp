// input_guest CASE GATE [HABIT...]: reads two numbers from the standard input, and awaits GATE in between.
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

bool uses_scanf = false;
bool uses_helpers = false;
std::atomic<bool> has_read = false;

long read_here(long before) {
  long number = 0;
  if (!uses_scanf) std::cin >> number;
  if (uses_scanf && std::scanf("%ld", &number) != 1) number = 0;  // NOLINT(cert-err34-c)
  has_read = true;
  return 10 * before + number;
}

long read_number(long before) {
  return uses_helpers ? std::async(std::launch::async, read_here, before).get() : read_here(before);
}

std::promise<void> wanted;
std::future<long> loaded;

long ask_loader(long before) {
  wanted.set_value();
  return 100 * before + loaded.get();
}

void start_idle_thread() {
  std::promise<long> started;
  std::thread([&] {
    started.set_value(syscall(SYS_gettid));
    for (;;) pause();
  }).detach();
  const std::string status = "/proc/self/task/" + std::to_string(started.get_future().get()) + "/stat";
  for (std::string line; line.find(") S ") == std::string::npos;) std::getline(std::ifstream(status), line);
}

// As a stream that has gone leaves it.
void give_cin_a_dead_buffer() {
  alignas(std::filebuf) static std::array<char, sizeof(std::filebuf)> room;
  auto* const buffer = new (room.data()) std::filebuf;
  std::cin.rdbuf(buffer);
  std::destroy_at(buffer);
  room.fill(7);
}

bool is_open(const std::string& gate) {
  const std::ofstream mark(gate + ".reached");
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(gate);
}

long skip_spaces() { return std::cin.ignore(5000).gcount(); }

bool pause_briefly() { return usleep(100) == 0; }

future<long> hold(const std::string& gate, long number) {
  return is_open(gate) ? troth::ready(number) : spawn<hold>(gate, number);
}

troth::task<long> read_twice(std::string gate) {
  co_return read_number(co_await spawn<hold>(gate, read_number(0)));
}

// It reads on, through spaces, while checkpoints are being saved.
troth::task<long> read_slowly(std::string gate, long number) {
  for (int round = 0; round % 100 != 0 || !co_await spawn<is_open>(gate); ++round) {
    (void)(uses_scanf ? std::getchar() : std::cin.get());
    co_await spawn<pause_briefly>();
  }
  co_return read_number(number);
}

troth::task<long> read_all_slowly(std::string gate) { co_return co_await read_slowly(gate, read_number(0)); }

bool pause_long() { return usleep(300'000) == 0; }

// Every cut waits for one of its tasks.
troth::task<long> keep_a_worker(std::string gate) {
  while (!co_await spawn<is_open>(gate)) co_await spawn<pause_long>();
  co_return 0;
}

// A checkpoint's cut waits for it.
long read_late(const std::string& gate) {
  const std::ofstream mark(gate + ".reached");
  std::this_thread::sleep_for(std::chrono::seconds(2));
  return read_number(0);
}

future<long> read_in_root(const std::vector<std::string>& arguments) {
  return spawn<read_number>(spawn<hold>(arguments.at(1), read_number(0)));
}

troth::task<long> root(std::vector<std::string> arguments) {
  const std::string& what = arguments.at(0);
  const std::string& gate = arguments.at(1);
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  if (what == "two-tasks") co_return co_await spawn<read_number>(spawn<hold>(gate, spawn<read_number>(0)));
  if (what == "two-nodes") co_return co_await spawn<read_number>(on(1), spawn<read_number>(on(0), 0));
  if (what == "ask-loaders") co_return co_await spawn<ask_loader>(on(1), spawn<ask_loader>(on(0), 0));
  if (what == "one-node") co_return co_await spawn<read_number>(on(1), spawn<read_number>(on(1), 0));
  if (what == "one-coroutine") co_return co_await spawn<read_twice>(gate);
  if (what == "task-then-root") co_return read_number(co_await spawn<hold>(gate, spawn<read_number>(0)));
  if (what == "busy-coroutine") co_return co_await spawn<read_all_slowly>(gate);
  if (what == "beside-long-tasks") {
    const future<long> kept = spawn<keep_a_worker>(gate);
    const long number = co_await spawn<read_all_slowly>(gate);
    co_return number + co_await future<long>(kept);
  }
  if (what == "task-beside-root") {
    const future<long> first = spawn<read_number>(0);
    spawn<pause_briefly>();  // a task's latest spawn may wait for the end of its step
    while (!has_read && !std::filesystem::exists(gate)) pause_briefly();
    co_return read_number(co_await spawn<hold>(gate, first));
  }
  if (what == "task-then-coroutine") co_return co_await spawn<read_slowly>(gate, spawn<skip_spaces>());
  if (what == "late-task") {
    const long first = read_number(0);
    const future<long> second = spawn<read_late>(gate);
    co_await spawn<hold>(gate, 0);
    co_await future<long>(second);
    co_return read_number(first);
  }
  if (what == "count") co_return loaded.get();
  co_return co_await read_all_slowly(gate);
}

}  // namespace

int main(int argc, char** argv) {
  const auto has = [&](std::string_view habit) { return std::count(argv + 3, argv + argc, habit) != 0; };
  uses_scanf = has("scanf");
  uses_helpers = has("helpers");
  if (has("untied")) std::ios::sync_with_stdio(false);
  if (has("header")) read_number(0);
  if (has("dead-buffer")) give_cin_a_dead_buffer();
  if (has("idle-thread")) start_idle_thread();
  if (has("busy-thread") || has("ending-thread") || has("polling-thread")) {
    std::thread([ends = has("ending-thread"), polls = has("polling-thread")] {
      while (!ends || !has_read) {
        if (polls) std::ifstream("/proc/self/maps").ignore();
        std::this_thread::yield();
      }
    }).detach();
  }
  if (has("late-header")) read_number(0);
  if (has("counting-thread")) {
    loaded = std::async(std::launch::async, [] {
      long count = 0;
      while (getchar_unlocked() != EOF) {  // NOLINT(concurrency-mt-unsafe)
        if (++count == 1) wanted.set_value();
      }
      return count;
    });
    wanted.get_future().wait();
  }
  if (has("loading-thread")) {
    loaded = std::async(std::launch::async, [asked = wanted.get_future(), unties = has("no-tie")] {
      asked.wait();
      if (unties) std::cin.tie(nullptr);
      return read_number(read_number(0));
    });
  }
  return argv[1] == std::string_view("root-then-task") ? troth::run<read_in_root>(argc, argv)
                                                       : troth::run<root>(argc, argv);
}
