#pragma once

#include <coroutine>

#include "troth/detail/compiler.hpp"
#include "troth/detail/frame.hpp"
#include "troth/future.hpp"

namespace troth {

namespace detail {

// Makes `result` the outcome of the running task.
template <class T>
void finish_with(T& result) {
  if constexpr (is_a<T, future>) {
    return_future(Access::take(result));
  } else {
    return_value(detail::encode_value(result, true));
  }
}

// Where a coroutine's result goes: to the coroutine that awaits it as a helper, or else to the runtime.
template <class T>
struct Destination {
  Result<T>* to_caller = nullptr;
  // Only spawn names finish_with<T>, so a helper may return what cannot travel.
  void (*to_runtime)(Readable<T>&) = nullptr;

  void deliver(Readable<T>& result) {
    if (to_caller == nullptr) return to_runtime(result);
    to_caller->value.emplace(std::move(result));
  }
};

template <class T>
struct Returns : Destination<T> {
  void return_value(T result) { this->deliver(result); }

  template <class Future>
    requires(std::is_base_of_v<future<T>, Future> && !std::is_convertible_v<Future, T>)
  void return_value(const Future& /*result*/) {
    static_assert(misused<Future>,
                  "troth: to co_return a future, the coroutine must return troth::task<troth::future<T>>");
  }
};

template <>
struct Returns<void> : Destination<void> {
  void return_void() {
    NoValue nothing;
    deliver(nothing);
  }
};

// Runs a coroutine as part of the task that awaits it.
template <class T>
class HelperAwaiter {
 public:
  explicit HelperAwaiter(task<T>&& helper) : helper_(std::move(helper)) {}

  [[nodiscard]] bool await_ready() const { return false; }
  template <class Promise>
  void await_suspend(std::coroutine_handle<Promise> caller) {
    if (!helper_.frame_) throw error("a coroutine was awaited twice, or after it had been moved away");
    auto& helper = helper_.frame_.promise();
    helper.to_caller = &result_;
    helper.caller = &caller.promise();
    helper.root = caller.promise().root;
    helper.root->innermost = &helper;
  }
  T await_resume() { return result_.get(); }

 private:
  task<T> helper_;
  Result<T> result_;
};

template <class Awaited>
inline constexpr bool is_ours = is_a<Awaited, task> || requires(Awaited value) { Access::cell(value); };

}  // namespace detail

// The return type of a function that uses co_await. spawn makes a task of it, and another such function may
// call and await it as a helper.
template <class T = void>
class [[nodiscard("a coroutine runs only when it is spawned or awaited")]] task {
 public:
  using value_type = T;

  struct promise_type : detail::NeedsSoundCompiler<T>, detail::Frame, detail::Returns<T> {
    promise_type() = default;
    promise_type(const promise_type&) = delete;
    promise_type& operator=(const promise_type&) = delete;
    ~promise_type() {
      if (arguments != nullptr) arguments->destroy(arguments);
    }

    // NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp): the sized delete below is its pair
    static void* operator new(std::size_t size) { return detail::allocate_frame(size); }
    static void operator delete(void* frame, std::size_t size) { detail::deallocate(frame, size); }

    task get_return_object() {
      const auto frame = std::coroutine_handle<promise_type>::from_promise(*this);
      handle = frame;
      return task(frame);
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void unhandled_exception() {
      if (this->to_caller == nullptr) return detail::return_exception(std::current_exception());
      this->to_caller->thrown = std::current_exception();
    }

    template <class Value>
    auto await_transform(const future<Value>& awaited) {
      if constexpr (std::is_void_v<Value>) {
        return detail::ValueAwaiter<Value>(detail::Access::cell(awaited));
      } else {
        return detail::ReferenceAwaiter<Value>(detail::Access::cell(awaited),
                                               detail::Access::decoded(awaited));
      }
    }
    template <class Value>
    auto await_transform(const future<Value>&& awaited) {
      return detail::ValueAwaiter<Value>(detail::Access::cell(awaited));
    }
    template <class Helper>
      requires detail::is_a<std::remove_cvref_t<Helper>, troth::task>
    auto await_transform(Helper&& helper) {
      static_assert(!std::is_const_v<std::remove_reference_t<Helper>>,
                    "troth: awaiting a coroutine uses it up, so it cannot be const");
      return detail::HelperAwaiter(static_cast<std::remove_reference_t<Helper>&&>(helper));
    }
    // The runtime could neither wake nor replay anything else.
    template <class Foreign>
      requires(!detail::is_ours<std::remove_cvref_t<Foreign>>)
    std::suspend_never await_transform(Foreign&& /*awaited*/) {
      static_assert(
          detail::misused<Foreign>,
          "troth: a task can await only a troth::future or a troth::task; make a helper that awaits "
          "return troth::task<T>");
      return {};
    }

    detail::Decoded* arguments = nullptr;  // what reference parameters refer to
  };

  task(task&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  task& operator=(task&&) = delete;
  ~task() {
    if (frame_) frame_.destroy();
  }

  // Only a coroutine of another kind gets here.
  template <class Same = T>
  detail::ValueAwaiter<Same> operator co_await() const {
    static_assert(detail::misused<Same>,
                  "troth: only a function that returns troth::task<T> can await a task");
    __builtin_unreachable();
  }

  // For spawn: hands the coroutine to the runtime, with the arguments that must outlive it.
  void begin(detail::Decoded* arguments) && {
    promise_type& root = std::exchange(frame_, nullptr).promise();
    root.arguments = arguments;
    root.to_runtime = &detail::finish_with<detail::Readable<T>>;
    detail::begin_coroutine(root);
  }

 private:
  friend detail::HelperAwaiter<T>;

  explicit task(std::coroutine_handle<promise_type> frame) : frame_(frame) {}

  std::coroutine_handle<promise_type> frame_;
};

}  // namespace troth

template <class T, class... Parameters>
struct std::coroutine_traits<troth::future<T>, Parameters...> {
  static_assert(troth::detail::misused<T>,
                "troth: a function that uses co_await or co_return must return troth::task<T>, not a future");
  using promise_type = typename troth::task<T>::promise_type;
};
