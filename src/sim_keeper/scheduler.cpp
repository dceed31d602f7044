#include "sim_keeper/scheduler.hpp"

#include <cxxabi.h>
#include <fmt/format.h>
#include <ucontext.h>

#include <algorithm>
#include <cstring>
#include <map>

namespace troth::keeper {
namespace simulated {
namespace {

struct Thread {
  static constexpr std::size_t stack_bytes = std::size_t{256} << 10;

  std::unique_ptr<std::byte[]> stack{new std::byte[stack_bytes]};  // NOLINT(modernize-avoid-c-arrays)
  ucontext_t context{};
  std::array<std::byte, 12> exceptions{};  // the C++ library's record of those that it has in flight
  Action body;                             // empty once it has returned
  Process* process = nullptr;
  std::uint64_t turn = 0;  // an event from before its last wake is void
};

struct Event {
  Process* process;
  Action action;
};

struct Schedule {
  sim::Dice dice{0};
  bool traces = false;
  Instant time = Instant(1000h);
  std::multimap<Instant, Event> events;
  std::deque<Process> processes;
  Process* process = nullptr;
  std::deque<Thread> threads;
  std::vector<Thread*> idle;
  std::multimap<const void*, Thread*> parked;
  Thread* running = nullptr;
  ucontext_t scheduler{};
};

Schedule& all() {
  static auto* const schedule = new Schedule;
  return *schedule;
}

void serve_bodies() {
  for (Thread& thread = *all().running;; swapcontext(&thread.context, &all().scheduler)) {
    try {
      thread.body();
    } catch (const std::exception& error) {
      violation(fmt::format("a thread of the model has thrown: {}", error.what()));
    }
    thread.body = nullptr;
    all().idle.push_back(&thread);
  }
}

void resume(Thread& thread) {
  const auto swap_exceptions = [&thread] {
    std::ranges::swap_ranges(
        thread.exceptions,
        std::span(reinterpret_cast<std::byte*>(abi::__cxa_get_globals()), thread.exceptions.size()));
  };
  ++thread.turn;
  all().running = &thread;
  swap_exceptions();
  swapcontext(&all().scheduler, &thread.context);
  swap_exceptions();
  all().running = nullptr;
}

void resume_after(Thread& thread, Duration delay) {
  schedule(*thread.process, delay, [&thread, turn = thread.turn] {
    if (thread.turn == turn) resume(thread);
  });
}

Thread& idle_thread() {
  if (all().idle.empty()) {
    Thread& thread = all().threads.emplace_back();
    getcontext(&thread.context);
    thread.context.uc_stack = {.ss_sp = thread.stack.get(), .ss_size = Thread::stack_bytes};
    makecontext(&thread.context, serve_bodies, 0);
    return thread;
  }
  Thread& thread = *all().idle.back();
  all().idle.pop_back();
  return thread;
}

std::string stamped(const std::string& text) {
  return fmt::format("{:9.4f} {}: {}\n", std::chrono::duration<double>(now() - Instant(1000h)).count(),
                     current_process().name, text);
}

}  // namespace

void begin_run(std::uint64_t seed, bool traces) {
  all().dice = sim::Dice(seed);
  all().traces = traces;
  all().process = &new_process("world");
}

sim::Dice& dice() { return all().dice; }

Process& new_process(std::string name, Machine* machine) {
  return all().processes.emplace_back(Process{std::move(name), machine});
}

Process& current_process() { return *all().process; }

void schedule(Process& process, Duration delay, Action action) {
  all().events.emplace(now() + std::max(delay, Duration()), Event{&process, std::move(action)});
}

void start_thread(Process& process, Duration delay, Action body) {
  schedule(process, delay, [body = std::move(body)]() mutable {
    Thread& thread = idle_thread();
    thread.body = std::move(body);
    thread.process = &current_process();
    resume(thread);
  });
}

void run_next_event() {
  auto next = all().events.extract(all().events.begin());
  all().time = next.key();
  Process& process = *next.mapped().process;
  if (process.is_dead) {
    // What it has captured may act when it is destroyed.
    next.key() = Instant::max();
  } else if (process.paused_until > now()) {
    next.key() = process.paused_until;
  } else {
    all().process = &process;
    return next.mapped().action();
  }
  all().events.insert(std::move(next));
}

void park(const void* key, Instant deadline) {
  Thread* const thread = all().running;
  if (thread == nullptr) violation("the loop's thread has blocked");
  const auto entry = all().parked.emplace(key, thread);
  resume_after(*thread, deadline - now());
  swapcontext(&thread->context, &all().scheduler);
  all().parked.erase(entry);
}

void wake(const void* key) {
  for (auto [next, end] = all().parked.equal_range(key); next != end; ++next) resume_after(*next->second, {});
}

void violation(const std::string& what) {
  (void)std::fflush(stdout);
  fmt::print(stderr, "{}", stamped("VIOLATION: " + what));
  std::_Exit(1);
}

}  // namespace simulated

Instant now() { return simulated::all().time; }

void log_line(const std::string& text) {
  if (simulated::all().traces) fmt::print("{}", simulated::stamped(text));
}

}  // namespace troth::keeper
