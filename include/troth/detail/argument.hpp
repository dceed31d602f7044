// One argument of a spawn: a value of the parameter's type, or futures that stand for it.
#pragma once

#include "troth/future.hpp"

namespace troth::detail {

enum class Passing : std::uint8_t { value, future, each_future };

template <class T>
struct FuturesFor {
  struct Type {};
};
template <class T>
struct FuturesFor<std::vector<T>> {
  using Type = std::vector<future<T>>;
};

// It refers to the caller's objects, so it lives no longer than the call to spawn.
template <class T>
class Argument {
  using Futures = typename FuturesFor<T>::Type;
  template <class Other>
  static constexpr bool converts =
      std::is_convertible_v<Other, T> && !std::is_same_v<std::remove_cvref_t<Other>, T>;

 public:
  // NOLINTBEGIN(*-explicit-constructor): these are the conversions that spawn accepts
  Argument(const T& value) : value_(&value) {
    static_assert(!holds<Any<promise>, T>, "troth: pass a promise, or what holds one, with std::move");
  }
  Argument(T&& value) : value_(&value), movable_(&value) {}
  Argument(const future<T>& input) : input_(&input), passing_(Passing::future) {}
  Argument(future<T>&& input) : input_(&input), movable_input_(&input), passing_(Passing::future) {}
  Argument(const Futures& inputs) : inputs_(&inputs), passing_(Passing::each_future) {}
  template <class Other>
    requires converts<Other>
  Argument(Other&& other) : converted_(std::in_place, std::forward<Other>(other)) {}
  // NOLINTEND(*-explicit-constructor)

  template <class Sink>
  void write(Sink& sink) const {
    encode(sink, passing_);
    if (passing_ == Passing::value) {
      write_value(sink);
    } else if (passing_ == Passing::future) {
      movable_input_ != nullptr ? sink.moved(*movable_input_, Role::input)
                                : sink.shared(Access::cell(*input_), Role::input);
    } else if constexpr (is_a<T, std::vector>) {
      encode(sink, std::uint64_t{inputs_->size()});
      for (const auto& input : *inputs_) sink.shared(Access::cell(input), Role::input);
    }
  }

  // Call once it has been written.
  void let_go() const {
    if (movable_ != nullptr) detail::let_go(*movable_);
  }

 private:
  template <class Sink>
  void write_value(Sink& sink) const {
    if constexpr (is_a<T, future>) {
      if (movable_ != nullptr) return sink.moved(*movable_, Role::future);
    }
    sink.given_up = movable_ != nullptr || converted_;
    encode(sink, converted_ ? *converted_ : *value_);
  }

  const T* value_ = nullptr;
  T* movable_ = nullptr;
  const future<T>* input_ = nullptr;
  future<T>* movable_input_ = nullptr;
  const Futures* inputs_ = nullptr;
  Passing passing_ = Passing::value;
  std::optional<T> converted_;
};

}  // namespace troth::detail
