#pragma once

#include <coroutine>

#include "troth/detail/codec.hpp"

namespace troth {

// A value that may not exist yet. It can be copied, stored in values and read on any node.
template <class T>
class future {
 public:
  using value_type = T;

  future() = default;
  future(const future& other) : cell_(other.cell_) {
    if (cell_ != nullptr) detail::retain(cell_);
  }
  future(future&& other) noexcept
      : cell_(std::exchange(other.cell_, nullptr)), decoded_(std::exchange(other.decoded_, nullptr)) {}
  // Not by value, since in a template Clang 16 never destroys that parameter of `f = {}`.
  // NOLINTNEXTLINE(*-unhandled-self-assignment,cert-oop54-cpp,*-assignment-signature,*-unconventional-assign-operator)
  future& operator=(const future& other) { return *this = future(other); }
  future& operator=(future&& moved) noexcept {
    future other(std::move(moved));
    // As in `f = f`, after which what `co_await f` gave is still in place.
    if (cell_ != nullptr && cell_ == other.cell_ && other.decoded_ == nullptr) return *this;
    std::swap(cell_, other.cell_);
    std::swap(decoded_, other.decoded_);
    return *this;
  }
  ~future() {
    if (decoded_ != nullptr) {
      if (decoded_ == &detail::borrowed_mark) return;
      detail::drop(decoded_);
    }
    if (cell_ != nullptr) detail::release(cell_);
  }

  [[nodiscard]] bool valid() const { return cell_ != nullptr; }

  // A troth::task takes the future itself, so only a coroutine of another kind gets here.
  template <class Same = T>
  auto operator co_await() const {
    static_assert(
        detail::misused<Same>,
        "troth: only a function that returns troth::task<T> can await a future; such a function may be "
        "called and awaited as a helper");
    return std::suspend_never();
  }

  template <class Result = T>
  Result get() const {  // NOLINT(modernize-use-nodiscard)
    static_assert(detail::misused<Result>,
                  "troth: a task cannot block on a future; pass it to spawn, return it, or co_await it in a "
                  "function that returns troth::task");
    __builtin_unreachable();
  }

 private:
  friend detail::Access;

  detail::Cell* cell_ = nullptr;
  mutable detail::Decoded* decoded_ = nullptr;
};

// A future that is already set.
template <class T>
[[nodiscard]] future<T> ready(const T& value) {
  return detail::Access::adopt<future<T>>(detail::new_ready(detail::encode_value(value, false)));
}
template <class T>
  requires std::is_same_v<T, std::remove_cvref_t<T>>
[[nodiscard]] future<T> ready(T&& value) {
  return detail::Access::adopt<future<T>>(detail::new_ready(detail::encode_given_up(value)));
}

[[nodiscard]] inline future<void> ready() {
  return detail::Access::adopt<future<void>>(detail::new_ready(detail::new_parcel({})));
}

// For a task to start after one that returns nothing, give it this for a parameter of the type `done`.
using done = detail::NoValue;
[[nodiscard]] inline future<done> when_done(const future<void>& other) {
  return other.valid() ? detail::Access::recast<done>(other) : future<done>();
}

}  // namespace troth
