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

template <class Base, class Whole>
concept IsPartOf = std::is_class_v<Whole> && sizeof(Whole) != 0 && std::is_base_of_v<Base, Whole> &&
                   !std::is_same_v<Base, Whole>;

// Whether Base is a template of a class that derives from it, and so may cast itself to that. One that is
// empty is of no other use, whatever a Given is known to be.
template <class Base, class Given>
inline constexpr bool may_hide_its_class = false;
template <template <class...> class Base, class... Arguments, class Given>
  requires(std::is_empty_v<Base<Arguments...>> || IsPartOf<Base<Arguments...>, Given>)
inline constexpr bool may_hide_its_class<Base<Arguments...>, Given> =
    (IsPartOf<Base<Arguments...>, Arguments> || ...);

template <class T, class Given>
void refuse_slicing() {
  using Plain = std::remove_cvref_t<std::unwrap_ref_decay_t<Given>>;
  constexpr bool is_derived = IsPartOf<T, Plain>;
  constexpr bool refers = is_derived || std::is_convertible_v<Given, const volatile T&>;
  static_assert(!(is_derived && std::is_polymorphic_v<T>)&&!(refers && may_hide_its_class<T, Plain>),
                "troth: an object of a derived class cannot stand for its base class, because only the base "
                "would arrive; have the task take the derived class, a template parameter or a std::variant");
}

// Converts as a plain call does, which takes no explicit constructor.
template <class T, class Given>
T convert(Given&& given) {
  detail::refuse_slicing<T, Given>();
  if constexpr (std::is_polymorphic_v<T> && std::is_copy_constructible_v<T> &&
                !std::is_same_v<std::remove_cvref_t<Given>, T> && std::is_convertible_v<Given, const T&>) {
    const T& whole = std::forward<Given>(given);
    detail::refuse_derived(whole);
    return whole;
  } else {
    // NOLINTNEXTLINE(*-narrowing-conversions): the program's own
    return std::forward<Given>(given);
  }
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
    detail::refuse_slicing<T, const T&>();
  }
  Argument(T&& value) : value_(&value), movable_(&value) {}
  Argument(const future<T>& input) : input_(&input), passing_(Passing::future) {}
  Argument(future<T>&& input) : input_(&input), movable_input_(&input), passing_(Passing::future) {}
  Argument(const Futures& inputs) : inputs_(&inputs), passing_(Passing::each_future) {}
  Argument(Futures&& inputs) : inputs_(&inputs), movable_inputs_(&inputs), passing_(Passing::each_future) {}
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
                                : sink.shared(*input_, Role::input);
    } else if constexpr (is_a<T, std::vector>) {
      detail::encode(sink, std::uint64_t{inputs_->size()});
      for (const auto& input : *inputs_) sink.shared(input, Role::input);
    }
  }

  // Call once it has been written.
  void let_go() const {
    if (movable_ != nullptr) detail::let_go(*movable_);
    if constexpr (is_a<T, std::vector>) {
      if (movable_inputs_ != nullptr) movable_inputs_->clear();
    }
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
  Futures* movable_inputs_ = nullptr;
  Passing passing_ = Passing::value;
  std::optional<T> converted_;
};

}  // namespace troth::detail
