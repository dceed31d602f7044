// A stand-in for Troth's API with no runtime behind it, so that whatever goes wrong is the compiler's doing.
#pragma once

#include <coroutine>
#include <cstdio>
#include <memory>
#include <optional>
#include <stdexcept>
#include <vector>

namespace troth {

using error = std::runtime_error;
struct hints { long priority; };
inline std::coroutine_handle<> suspended;

template <class T>
struct future {
  std::shared_ptr<std::optional<T>> value;

  template <class Result>
  struct Awaiter {
    std::optional<T>* value;
    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> frame) const { suspended = frame; }
    Result await_resume() const { if (!*value) throw error("failed"); return **value; }
  };
  auto operator co_await() const& { return Awaiter<const T&>{value.get()}; }
  auto operator co_await() const&& { return Awaiter<T>{value.get()}; }
};

template <class T>
future<T> ready(T value) { return {std::make_shared<std::optional<T>>(std::move(value))}; }

template <class T>
struct promise {
  future<T> own{std::make_shared<std::optional<T>>()};
  future<T> get_future() const { return own; }
  void set_value(const T& value) { *own.value = value; }
};

template <class T>
struct task {
  struct promise_type {
    std::optional<T> result;
    task get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_value(T value) { result = std::move(value); }
    void unhandled_exception() { throw; }
  };
  std::coroutine_handle<promise_type> frame;

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<>) const {}
  T await_resume() const { return **finish(*this).value; }
};

template <class T> future<T> finish(T value) { return ready(std::move(value)); }
template <class T> future<T> finish(task<T> started) {
  while (!started.frame.done()) started.frame.resume();
  future<T> result = ready(*started.frame.promise().result);
  started.frame.destroy();
  return result;
}

template <class T>
struct Argument {
  T value;
  Argument(T given) : value(std::move(given)) {}
  Argument(const future<T>& given) : value(**given.value) {}
};

template <auto Function, class Returned, class... Parameters>
struct Spawner {
  auto operator()(Argument<Parameters>... arguments) const -> decltype(finish(std::declval<Returned>())) {
    try {
      return finish(Function(arguments.value...));
    } catch (const error&) {
      if constexpr (std::is_same_v<Returned, long>) return promise<long>().get_future();
      throw;
    }
  }
  auto operator()(const hints&, Argument<Parameters>... arguments) const { return (*this)(arguments...); }
};
template <auto Function, class Returned, class... Parameters>
Spawner<Function, Returned, Parameters...> spawner_for(Returned (*)(Parameters...));
template <auto Function>
inline constexpr decltype(spawner_for<Function>(Function)) spawn{};

template <auto Root>
int run(int argc, char** argv) try {
  return std::puts((*finish(Root({argv + 1, argv + argc})).value)->c_str()) < 0;
} catch (const error& failure) {
  std::fputs(failure.what(), stderr);
  return 1;
}

}  // namespace troth
