#include "runtime/core/budget.hpp"

#include <fmt/format.h>

#include "runtime/core/domain.hpp"

namespace troth::runtime {

std::size_t Budget::used() const { return domain_.heap.used_bytes() + domain_.cells.touched().size_bytes(); }

std::size_t Budget::expected_bytes(const Task& task) const {
  return domain_.kinds[task.spec.kind].output_bytes.load(std::memory_order_relaxed);
}

std::string Budget::shortage(std::size_t needed_bytes) const {
  constexpr double mebibyte = 1 << 20;
  return fmt::format(
      "out of memory: live data needs {} bytes ({:.1f} MiB), and the budget is {} bytes ({:.1f} MiB); "
      "raise --memory or add machines",
      needed_bytes, static_cast<double>(needed_bytes) / mebibyte, limit_,
      static_cast<double>(limit_) / mebibyte);
}

std::optional<std::size_t> Budget::admit(Actor& actor, Task& task) {
  if (task.reserved_bytes != 0) return std::exchange(task.reserved_bytes, 0);
  const std::size_t expected = expected_bytes(task);
  if (expected < notable_bytes || task.coroutine != nullptr) return 0;
  const std::size_t in_use = used();
  if (held_tasks() == 0 && in_use + expected * domain_.scheduler.workers() < tight()) return 0;
  if (expected <= task.input_bytes()) return 0;
  // While any task is held, newcomers queue behind it, so that the order of spawning decides.
  if (held_tasks() == 0) {
    if (in_use + expected + reserved_.fetch_add(expected, std::memory_order_relaxed) < tight())
      return expected;
    finish(expected);
  }
  const std::lock_guard hold(lock_);
  held_.push(actor, task, task.spec.ordinal);
  held_count_.store(held_.size(), std::memory_order_relaxed);
  return std::nullopt;
}

Task* Budget::resume(std::size_t ceiling) {
  const std::lock_guard hold(lock_);
  if (held_.size() == 0) return nullptr;
  const std::size_t expected = std::max<std::size_t>(1, expected_bytes(held_.at(0)));
  if (used() + expected + reserved_.load(std::memory_order_relaxed) >= ceiling) return nullptr;
  Task& task = held_.remove(0);
  held_count_.store(held_.size(), std::memory_order_relaxed);
  reserved_.fetch_add(expected, std::memory_order_relaxed);
  task.reserved_bytes = static_cast<std::uint32_t>(expected);
  return &task;
}

void Budget::wait_for_room(std::size_t bytes) {
  constexpr auto pause = std::chrono::milliseconds(1);
  constexpr int pauses_without_progress = 2000;
  std::size_t lowest = SIZE_MAX;
  for (int idle = 0; used() + bytes > limit_; ++idle) {
    if (used() < lowest) {
      lowest = used();
      idle = 0;
    }
    if (bytes > limit_ || idle == pauses_without_progress) {
      const std::string message = shortage(bytes > limit_ ? bytes : used() + bytes);
      domain_.fail(message);
      throw error(message);
    }
    domain_.clock.sleep(pause);
  }
}

}  // namespace troth::runtime
