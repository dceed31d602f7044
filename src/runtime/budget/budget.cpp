#include "runtime/budget/budget.hpp"

#include <fmt/format.h>

#include "runtime/promise/domain.hpp"

namespace troth::runtime {
namespace {

using Use = Need::Use;

// A producer leaves room for this many values of its own size: a consumer's two inputs and its output.
constexpr std::size_t spare_values = 3;

}  // namespace

std::size_t Budget::used() const { return domain_.heap.used_bytes() + domain_.cells.touched().size_bytes(); }

std::size_t Budget::firm() const {
  const std::size_t all = used();
  return all - std::min(all, copies_.load(std::memory_order_relaxed));
}

std::string Budget::shortage(std::size_t needed_bytes) const {
  constexpr double mebibyte = 1 << 20;
  return fmt::format(
      "out of memory: live data needs {} bytes ({:.1f} MiB), and the budget is {} bytes ({:.1f} MiB); "
      "raise --memory or add machines",
      needed_bytes, static_cast<double>(needed_bytes) / mebibyte, limit_,
      static_cast<double>(limit_) / mebibyte);
}

// The windows of up to eight senders fit between a home's ceiling and its limit, with half to spare.
std::size_t Budget::shipping_window() const {
  return limit_ / 8 / std::clamp(domain_.attempt.topology.domains() - 1, 1U, 8U);
}

bool Budget::has_room_for_copy(std::size_t bytes) const {
  return used() + reserved() + bytes <= copy_ceiling();
}

bool Budget::is_plentiful(Need need) const {
  const std::size_t all = need.bytes * (domain_.scheduler.workers() + spare_values);
  return held_tasks() == 0 && used() + reserved() + all <= tight() &&
         (need.use != Use::ship || shipped() + all <= shipping_window());
}

bool Budget::fits(Need need) const {
  const std::size_t promised = reserved();
  const std::size_t after = firm() + promised + need.bytes;
  const bool fits_alone = promised == 0 && after <= limit_;
  if (need.use == Use::consume) return after <= copy_ceiling() || fits_alone;
  if (need.use == Use::ship) {
    const std::size_t owed = shipped() + promised;
    if (owed != 0 && owed + need.bytes > shipping_window()) return false;
  }
  return (after <= ceiling() && after + spare_values * need.bytes <= limit_) ||
         (fits_alone && after - need.bytes <= limit_ / 8);
}

bool Budget::request(ThreadContext& context, Task& task, Need need) {
  // Inputs that are fetched again take their room much later, and so always reserve it.
  if (!task.pins_on_wake && is_plentiful(need)) return true;
  task.reserved_bytes = static_cast<std::uint32_t>(std::min<std::size_t>(need.bytes, UINT32_MAX));
  TaskHeap& held = held_.at(static_cast<std::size_t>(need.use));
  const std::lock_guard hold(lock_);
  // Newcomers queue behind held tasks, so that the order of spawning decides.
  if (held.size() == 0 && fits(need)) {
    reserved_.fetch_add(task.reserved_bytes, std::memory_order_relaxed);
    return true;
  }
  held.push(context, task, task.spec.ordinal);
  held_count_.fetch_add(1, std::memory_order_relaxed);
  if (task.blocked.load(std::memory_order_relaxed)) blocked_count_.fetch_add(1);
  return false;
}

Task* Budget::let_go(TaskHeap& held, std::size_t index) {
  Task& task = held.remove(index);
  held_count_.fetch_sub(1, std::memory_order_relaxed);
  reserved_.fetch_add(task.reserved_bytes, std::memory_order_relaxed);
  if (!task.blocked.load(std::memory_order_relaxed)) return &task;
  blocked_count_.fetch_sub(1);
  // Release: from here on the task is its worker's again.
  task.blocked.store(false, std::memory_order_release);
  return nullptr;
}

Task* Budget::resume() {
  if (!lock_.try_lock()) return nullptr;
  const std::lock_guard hold(lock_, std::adopt_lock);
  for (const Use use : {Use::consume, Use::ship, Use::produce}) {
    TaskHeap& held = held_.at(static_cast<std::size_t>(use));
    if (held.size() != 0 && fits({use, held.at(0).reserved_bytes})) return let_go(held, 0);
  }
  return nullptr;
}

Task* Budget::force(const std::function<bool(Task&, Use)>& choose) {
  const std::lock_guard hold(lock_);
  TaskHeap* from = nullptr;
  std::size_t chosen = 0;
  for (TaskHeap& held : held_) {
    for (std::size_t index = 0; index < held.size(); ++index) {
      if (!choose(held.at(index), static_cast<Use>(&held - held_.data()))) continue;
      from = &held;
      chosen = index;
    }
  }
  return from != nullptr ? let_go(*from, chosen) : nullptr;
}

void Budget::raise_ceiling() {
  const std::size_t level = std::clamp(firm(), ceiling(), limit_);
  ceiling_.store(level + (limit_ - level) / 4, std::memory_order_relaxed);
}

}  // namespace troth::runtime
