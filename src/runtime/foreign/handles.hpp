// What the C API's handles name. No number is used twice, so a stale handle is an error and never another
// value.
#pragma once

#include <fmt/format.h>

#include <array>
#include <mutex>
#include <unordered_map>

#include "troth/promise.hpp"
#include "troth/troth.h"

namespace troth::foreign {

struct Array {
  std::int32_t type = TROTH_BYTE;
  std::uint32_t size = 0;  // in bytes
  // A scalar lies in the parcel's body, which spares it a block.
  std::variant<std::array<std::uint64_t, 2>, buffer<char>> elements;

  [[nodiscard]] const void* data() const {
    return std::visit([](const auto& each) -> const void* { return each.data(); }, elements);
  }
  [[nodiscard]] void* mutable_data() {
    return elements.index() == 0 ? std::get<0>(elements).data()
                                 : static_cast<void*>(std::get<1>(elements).mutable_data());
  }
};

struct Held {
  std::optional<Array> array;  // a driver's future has one too, once it has been viewed
  future<Array> later;
  std::optional<promise<Array>> duty;
  std::exception_ptr problem;  // for which it could not be made
  bool is_temporary = false;
  bool is_unread = false;
  // For errors: the function that gives it, or whose argument it is.
  const char* function = nullptr;
  int argument = 0;  // from 1

  [[nodiscard]] std::string name() const {
    if (argument != 0) return fmt::format("argument {} of {}", argument, function);
    if (function != nullptr) return fmt::format("the result of {}", function);
    return duty ? "a promise" : later.valid() ? "a future" : "an array";
  }
};

// A task's, or the driver's. Any thread may use it.
class Handles {
 public:
  troth_handle add(Held held) {
    static std::atomic<std::uint64_t> blocks{1};
    constexpr int block_bits = 24;
    thread_local std::uint64_t next = 0;
    if (next % (1U << block_bits) == 0) next = blocks.fetch_add(1) << block_bits;
    const std::lock_guard hold(lock_);
    all_.emplace(next, std::move(held));
    return {next++};
  }

  // Returns use(Held&), which is called under the lock.
  auto with(troth_handle handle, const auto& use) {
    const std::lock_guard hold(lock_);
    return use(find(handle)->second);
  }

  // A copy, unless it is a temporary or a promise.
  Held take(troth_handle handle) {
    const std::lock_guard hold(lock_);
    const auto found = find(handle);
    Held& held = found->second;
    if (!held.is_temporary && !held.duty)
      return {held.array, held.later, {}, {}, false, held.is_unread, held.function, held.argument};
    held.is_temporary = false;
    return std::move(all_.extract(found).mapped());
  }

  void drop(troth_handle handle, bool only_if_temporary = false) {
    const std::lock_guard hold(lock_);
    const auto found = all_.find(handle.id);
    if (found != all_.end() && (!only_if_temporary || found->second.is_temporary)) all_.erase(found);
  }

  void store(troth_handle& to, Held held) { drop(std::exchange(to, add(std::move(held)))); }

 private:
  using Table = std::unordered_map<std::uint64_t, Held>;

  Table::iterator find(troth_handle handle) {
    const auto found = all_.find(handle.id);
    if (handle.id == 0) throw error("the handle is empty");
    if (found == all_.end()) throw error("the handle has been released or moved, or is another task's");
    if (found->second.problem) std::rethrow_exception(found->second.problem);
    return found;
  }

  std::mutex lock_;
  Table all_;
};

}  // namespace troth::foreign
