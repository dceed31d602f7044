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

// Whether Base is a template of the class that derives from it, and so may cast itself to that.
template <class Base, class Derived>
inline constexpr bool is_template_of = false;
template <template <class...> class Base, class... Arguments, class Derived>
inline constexpr bool is_template_of<Base<Arguments...>, Derived> =
    (std::is_same_v<Arguments, Derived> || ...);

// Converts as a plain call does, which takes no explicit constructor.
template <class T, class Given>
T convert(Given&& given) {
  using Plain = std::remove_cvref_t<Given>;
  static_assert(!std::is_base_of_v<T, Plain> || std::is_same_v<T, Plain> ||
                    !(std::is_polymorphic_v<T> || is_template_of<T, Plain>),
                "troth: an object of a derived class cannot stand for its base class, because only the base "
                "would arrive; have the task take the derived class, a template parameter or a std::variant");
  // NOLINTNEXTLINE(*-narrowing-conversions): the program's own
  return std::forward<Given>(given);
}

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
  Argument(Other&& other) : converted_(std::in_place, detail::convert<T>(std::forward<Other>(other))) {}
  // NOLINTEND(*-explicit-constructor)

  template <class Sink>
  void write(Sink& sink) const {
    detail::encode(sink, passing_);
    if (passing_ == Passing::value) {
      write_value(sink);
    } else if (passing_ == Passing::future) {
      movable_input_ != nullptr ? sink.moved(*movable_input_, Role::input)
                                : sink.shared(Access::cell(*input_), Role::input);
    } else if constexpr (is_a<T, std::vector>) {
      detail::encode(sink, std::uint64_t{inputs_->size()});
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
    detail::encode(sink, converted_ ? *converted_ : *value_);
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
