#include "sim/timeline.hpp"

#include <cxxabi.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <optional>

#include "runtime/task/worker.hpp"
#include "sim/preemption.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {
namespace {

constexpr std::size_t stack_bytes = std::size_t{256} << 10;

// The C++ library's record of a thread's exceptions, as the Itanium ABI lays it out.
struct Exceptions {
  void* caught = nullptr;
  unsigned uncaught = 0;
};

Exceptions& thread_exceptions() { return *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()); }

// Saves the running context in `from`, and goes on in `to`. It returns when `from` is resumed.
void switch_context(ucontext_t& from, ucontext_t& to, [[maybe_unused]] stack_t to_stack,
                    [[maybe_unused]] stack_t& resumer_stack) {
#ifdef TROTH_ADDRESS_SANITIZER
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, to_stack.ss_sp, to_stack.ss_size);
  swapcontext(&from, &to);
  __sanitizer_finish_switch_fiber(fake_stack, const_cast<const void**>(&resumer_stack.ss_sp),
                                  &resumer_stack.ss_size);
#else
  swapcontext(&from, &to);
#endif
}

}  // namespace

struct Fiber {
  Fiber() {
    getcontext(&context);
    stack = context.uc_stack = {.ss_sp = memory.bytes().data(), .ss_size = stack_bytes};
    makecontext(&context, &Timeline::fiber_main, 0);
    context.uc_stack = {};  // or AddressSanitizer would forget the whole stack at every switch
  }

  // What is local to a real thread changes hands with the processor.
  void resume() {
    std::optional<runtime::Worker::Scope> scope;
    if (worker != nullptr) scope.emplace(*worker);
    std::swap(exceptions, thread_exceptions());
    switch_context(caller, context, stack, stack);
    std::swap(exceptions, thread_exceptions());
  }
  void suspend() {
    worker = runtime::Worker::current();
    switch_context(context, caller, caller_stack, caller_stack);
  }

  memory::Mapping memory{stack_bytes, false};
  ucontext_t context{};
  ucontext_t caller{};
  stack_t stack{};
  stack_t caller_stack{};
  Process* process = nullptr;
  Timeline::Action body;  // empty once it has returned
  Duration sleeps_for{};
  std::uint64_t turn = 0;
  bool dozes = false;
  runtime::Worker* worker = nullptr;
  Exceptions exceptions;
};

Timeline::Timeline(Instant start, const Preemption& preemption, std::uint64_t seed)
    : now_(start), preemption_(preemption), dice_(seed) {
  current_ = this;
  for (Instant& rest : site_rests_until_) {
    if (!dice_.one_in(preemption.sites_one_in)) rest = Instant::max();
  }
}

Timeline::~Timeline() { current_ = outer_; }

void Timeline::fiber_main() {
  Fiber& fiber = *current_->running_;
#ifdef TROTH_ADDRESS_SANITIZER
  __sanitizer_finish_switch_fiber(nullptr, const_cast<const void**>(&fiber.caller_stack.ss_sp),
                                  &fiber.caller_stack.ss_size);
#endif
  for (;;) {
    try {
      fiber.body();
    } catch (const std::exception& escaped) {
      violation(std::string("an exception left a thread of the runtime: ") + escaped.what());
    }
    fiber.body = nullptr;
    fiber.suspend();
  }
}

void Timeline::sleep(Duration time) const {
  running_->sleeps_for = time;
  running_->suspend();
}

void Timeline::read_mount() const {
  for (Process& process = *running_->process; process.has_hung_mount; sleep(std::chrono::hours(1)))
    process.has_stuck_thread = true;
}

void Timeline::doze(std::uint32_t id, Duration longest) {
  Process& process = *running_->process;
  process.dozing.at(id) = running_;
  running_->dozes = true;
  sleep(longest);
  running_->dozes = false;
  process.dozing[id] = nullptr;
}

bool Timeline::rouse(Process& process, std::uint32_t id) {
  Fiber* const fiber = std::exchange(process.dozing.at(id), nullptr);
  if (fiber != nullptr)
    schedule({.time = now_ + 1us, .process = &process, .fiber = fiber, .turn = ++fiber->turn});
  return fiber != nullptr;
}

void Timeline::compute(Duration time) const {
  const Process& process = *running_->process;
  const Instant due = now_ + std::chrono::duration_cast<Duration>(time * process.slowness);
  sleep((process.overrun ? process.overrun(due) : due) - now_);
}

void preemption_point() noexcept {
  Timeline* const timeline = Timeline::current_;
  if (timeline == nullptr || timeline->running_ == nullptr || timeline->preemption_.sites_one_in == 0) return;
  timeline->maybe_preempt(__builtin_return_address(0));
}

void Timeline::maybe_preempt(const void* site) {
  const std::size_t number = site_numbers_.try_emplace(site, site_numbers_.size()).first->second;
  Instant& rests_until = site_rests_until_[number % site_rests_until_.size()];
  if (rests_until > now_ || !dice_.one_in(4)) return;
  rests_until = now_ + preemption_.longest * 64 / preemption_.sites_one_in;
  preempt();
}

void Timeline::preempt() {
  const Duration time = dice_.up_to(preemption_.longest);
  Process& process = *running_->process;
  ++process.preempted;
  sleep(time / (1 << dice_.below(6)));
  --process.preempted;
}

extern "C" int sched_yield() noexcept {
  Timeline::current().preempt();
  return 0;
}

bool Timeline::later(const Event& left, const Event& right) {
  return left.time != right.time ? left.time > right.time : left.order > right.order;
}

void Timeline::schedule(Event event) {
  event.time = std::max(event.time, now_);
  event.order = ++scheduled_;
  events_.push_back(std::move(event));
  std::ranges::push_heap(events_, later);
}

void Timeline::at(Instant time, Action action) { schedule({.time = time, .action = std::move(action)}); }

void Timeline::start_thread(Process& process, Duration delay, Action body) {
  schedule({.time = now_ + delay, .process = &process, .action = std::move(body)});
}

Fiber& Timeline::free_fiber() {
  if (free_fibers_.empty()) return *fibers_.emplace_back(std::make_unique<Fiber>());
  Fiber& fiber = *free_fibers_.back();
  free_fibers_.pop_back();
  fiber.worker = nullptr;
  return fiber;
}

Process* Timeline::step() {
  std::ranges::pop_heap(events_, later);
  Event event = std::move(events_.back());
  events_.pop_back();
  idle_step_ = event.fiber != nullptr && event.turn != event.fiber->turn;
  if (idle_step_) return nullptr;
  now_ = event.time;
  Process* const process = event.process;
  if (process == nullptr) {
    event.action();
    return nullptr;
  }
  if (process->paused_until > now_) {
    event.time = process->paused_until;
    schedule(std::move(event));
    return nullptr;
  }
  Fiber& fiber = event.fiber != nullptr ? *event.fiber : free_fiber();
  if (std::ranges::count(process->parked, fiber.worker) != 0) return nullptr;
  if (event.fiber == nullptr) fiber.body = std::move(event.action);
  fiber.process = process;
  running_ = &fiber;
  const bool dozed = fiber.dozes;
  fiber.resume();
  idle_step_ = dozed && fiber.dozes;
  running_ = nullptr;
  if (fiber.body) {
    schedule({.time = now_ + fiber.sleeps_for, .process = process, .fiber = &fiber, .turn = fiber.turn});
  } else {
    free_fibers_.push_back(&fiber);
  }
  return process;
}

}  // namespace troth::sim
