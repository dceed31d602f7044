// The frames of a coroutine task: the one that was spawned, and the helpers that it is awaiting.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>

#include "troth/detail/decoded.hpp"
#include "troth/detail/sharing.hpp"

namespace troth::detail {

// An await of a future. It takes its value before any of the program's code runs again: GCC calls
// await_resume only after the expression's other awaits, by when the value may be gone.
struct Reading {
  void (*take)(Reading&, Parcel&) noexcept;
};

// The runtime runs it: see runtime/task/frames.hpp.
struct Frame {
  std::coroutine_handle<> handle;
  Frame* root = this;
  Frame* caller = nullptr;
  // These two are used in the root alone.
  Frame* innermost = this;
  Reading* reading = nullptr;
};

// What an await gives: a value, or an exception.
template <class T>
struct Result {
  std::optional<Readable<T>> value;
  std::exception_ptr thrown;

  T get() {
    if (thrown) std::rethrow_exception(thrown);
    if constexpr (!std::is_void_v<T>) return std::move(*value);
  }
};

template <class Derived>
class FutureAwaiter : Reading {
 public:
  explicit FutureAwaiter(Cell* cell) : Reading{&take_value}, cell_(cell) {}

  template <class Promise>
  void await_suspend(std::coroutine_handle<Promise> frame) {
    suspend_on(cell_);
    frame.promise().root->reading = this;
  }

 protected:
  [[nodiscard]] bool is_empty() const { return cell_ == nullptr; }

 private:
  static void take_value(Reading& reading, Parcel& value) noexcept {
    auto& self = static_cast<Derived&>(static_cast<FutureAwaiter&>(reading));
    try {
      self.read(value);
    } catch (...) {
      self.result.thrown = std::current_exception();
    }
  }

  Cell* cell_;
};

// Gives the value itself, so that nothing dangles when the future was a temporary.
template <class T>
struct ValueAwaiter : FutureAwaiter<ValueAwaiter<T>> {
  using FutureAwaiter<ValueAwaiter>::FutureAwaiter;

  [[nodiscard]] bool await_ready() const { return false; }
  void read(Parcel& value) { result.value.emplace(decode_value<Readable<T>>(value)); }
  T await_resume() { return result.get(); }

  Result<T> result;
};

// Gives a reference to a copy that the future keeps, and may share with others.
template <class T>
struct ReferenceAwaiter : FutureAwaiter<ReferenceAwaiter<T>> {
  ReferenceAwaiter(Cell* cell, Decoded*& slot) : FutureAwaiter<ReferenceAwaiter>(cell), kept(&slot) {}

  bool await_ready() {
    if (this->is_empty()) return false;  // a future that was moved into a spawn still has its copy
    if (*kept != nullptr) result.value = static_cast<const T*>((*kept)->object);
    return *kept != nullptr;
  }
  void read(Parcel& value) {
    if constexpr (Keepable<T>) {
      if (auto shared = *kept == nullptr ? keep_shared<T>(awaited_input, value) : nullptr) {
        const T* const object = shared.get();
        *kept = DecodedAs<decltype(shared)>::create([&] { return std::move(shared); });
        (*kept)->object = object;
      }
    }
    if (*kept == nullptr) *kept = DecodedAs<T>::create([&] { return decode_value<T>(value); });
    await_ready();
  }
  const T& await_resume() { return *result.get(); }

  Decoded** kept;
  Result<const T*> result;
};

}  // namespace troth::detail
