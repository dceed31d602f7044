// Reads a task's arguments back, as argument.hpp wrote them. What is kept for a parameter depends on how it
// is taken:
//
//   T, or anything in a coroutine   its own T, which takes over the buffers of a value that nobody else can
//   read const T& with a `view` hook     a view of the parcel's own bytes const T& that may be large      a
//   copy that the tasks of this process share, if many read it any other const T&              its own T,
//   which borrows the parcel's buffers and futures
#pragma once

#include "troth/detail/argument.hpp"

namespace troth::detail {

// Below this, decoding costs about as much as finding a shared copy.
inline constexpr std::size_t least_shared_bytes = 1024;

struct AnyContainer {
  template <class T>
  static constexpr bool passes = Sequence<T> || Sorted<T> || Saved<T>;
};
struct AnySorted {
  template <class T>
  static constexpr bool passes = Sorted<T>;
};
struct AnySaved {
  template <class T>
  static constexpr bool passes = Saved<T>;
};

// One reader of it might change what another sees.
struct AnyChangeable {
  template <class T>
  static consteval bool test() {
    if constexpr (Struct<T>) {
      return DescriptionOf<T>::has_mutable;
    } else if constexpr (Declared<T>) {
      return !requires { requires value_traits<T>::shareable; };
    } else {
      return is_a<T, any>;
    }
  }
  template <class T>
  static constexpr bool passes = test<T>();
};

template <class T>
concept HoldsReferences = holds<Any<future>, T> || holds<Any<buffer>, T>;

// Moving it copies its futures or buffers, as it does if it has const members or declares a destructor.
struct AnyCopiedByMoving {
  template <class T>
  static consteval bool test() {
    if constexpr (is_a<T, std::pair>) {  // a map's key is const
      return (std::is_const_v<typename T::first_type> &&
              HoldsReferences<std::remove_cv_t<typename T::first_type>>) ||
             (std::is_const_v<typename T::second_type> &&
              HoldsReferences<std::remove_cv_t<typename T::second_type>>);
    } else {
      return HoldsReferences<T> && !std::is_nothrow_move_constructible_v<T>;
    }
  }
  template <class T>
  static constexpr bool passes = test<T>();
};

// A shared copy may outlive its value, so it must own no reference. A hook's futures and buffers do, and so
// do copies of borrowed ones.
template <class T>
concept Shareable =
    (holds<AnyContainer, T> || sizeof(T) >= least_shared_bytes) && !holds<AnyChangeable, T> &&
    !holds<Any<promise>, T> && !(holds<AnySaved, T> && HoldsReferences<T>)&&!holds<AnyCopiedByMoving, T>;

// Gives the any that T's encoding begins with, if the rest is flat or buffers. That alone can then tell
// whether a T may be shared.
template <class T>
auto leading_any() {
  if constexpr (is_a<T, any>) {
    return std::type_identity<T>{};
  } else if constexpr (Struct<T> && holds<Any<any>, T>) {
    return []<class First, class... Rest>(TypeList<First, Rest...>) {
      if constexpr (((is_flat<Rest>() || is_a<Rest, buffer>)&&...)) return leading_any<First>();
    }(MemberTypes<T>{});
  }
}
template <class T>
concept LedByAny = !std::is_void_v<decltype(leading_any<T>())>;

// About what a decoded copy of the value takes, or 0 if it is not worth sharing.
template <class T, bool AsksAny = LedByAny<T>>
std::size_t shared_bytes(Parcel& value) {
  if constexpr (AsksAny) {
    return decltype(leading_any<T>())::type::shared_bytes(value);
  } else {
    const std::size_t bytes = holds<AnySaved, T> ? value.total_bytes : value.body_bytes;
    constexpr std::size_t growth = holds<AnySorted, T> ? 4 : 1;  // roughly, for the nodes of a tree
    return bytes < least_shared_bytes ? 0 : growth * bytes;
  }
}

template <class T>
concept Viewable = Saved<T> && requires { typename value_traits<T>::view; };

template <class T>
struct OwnOrShared {
  std::optional<T> own;
  const T* shared = nullptr;

  [[nodiscard]] const T& get() const { return own ? *own : *shared; }
};

class ArgumentReader {
 public:
  explicit ArgumentReader(Invocation call) : reader_(*call.arguments, true), inputs_(call.inputs) {}

  template <class Parameter, bool InCoroutine>
  [[gnu::always_inline]] auto next() {
    using T = std::remove_cvref_t<Parameter>;
    constexpr bool borrows = std::is_lvalue_reference_v<Parameter> && !InCoroutine;
    reader_.set_borrowing(borrows);
    const auto passing = decode<Passing>(reader_);
    if constexpr (borrows && Viewable<T>) {
      return view<T>(passing);
    } else if constexpr (borrows && (Shareable<T> || LedByAny<T>)) {
      if (const T* const shared = passing == Passing::future ? shared_input<T>() : nullptr)
        return OwnOrShared<T>{std::nullopt, shared};
      return OwnOrShared<T>{std::optional<T>(std::in_place, own<T, borrows>(passing))};
    } else {
      return own<T, borrows>(passing);
    }
  }

 private:
  template <class T, bool Borrows>
  T own(Passing passing) {
    if (passing == Passing::future) return input<T, Borrows>();
    if constexpr (is_a<T, std::vector>) {
      if (passing == Passing::each_future) {
        T values;
        const auto count = decode<std::uint64_t>(reader_);
        values.reserve(count);
        for (std::size_t i = 0; i < count; ++i) values.push_back(input<typename T::value_type, Borrows>());
        return values;
      }
    }
    return decode<T>(reader_);
  }

  Parcel& next_input() {
    reader_.skip_handle();
    return *inputs_[position_++];
  }

  template <class T, bool Borrows>
  T input() {
    Reader reader(next_input(), false, Borrows);
    if constexpr (!Borrows && holds<Any<buffer>, T>) {
      const bool takes = take_input(position_ - 1);
      reader.set_taking_buffers(takes);
      if (!takes) return shared_for_now<T>(reader);
    }
    return decode<T>(reader);
  }

  template <class T>
  T shared_for_now(Reader& reader) const {
    T value = decode<T>(reader);
    spare_input(position_ - 1);
    return value;
  }

  template <class T>
  const T* shared_input() {
    const std::size_t bytes = shared_bytes<T>(*inputs_[position_]);
    if (bytes == 0) return nullptr;
    const void* const shared = share_input(position_, bytes, [](Parcel& from) -> std::shared_ptr<const void> {
      return std::make_shared<T>(decode_value<T>(from, true));
    });
    if (shared != nullptr) next_input();
    return static_cast<const T*>(shared);
  }

  template <class T>
  auto view(Passing passing) {
    using View = typename value_traits<T>::view;
    if (passing != Passing::future) return std::make_from_tuple<View>(decode_saved<T>(reader_));
    Reader reader(next_input(), false);
    return std::make_from_tuple<View>(decode_saved<T>(reader));
  }

  Reader reader_;
  Parcel* const* inputs_;  // none has failed
  std::size_t position_ = 0;
};

template <class Parameter, bool InCoroutine>
using Kept = decltype(std::declval<ArgumentReader&>().next<Parameter, InCoroutine>());

template <class Parameter, class Held>
Parameter&& pass(Held& held) {
  if constexpr (std::is_same_v<Held, std::remove_cvref_t<Parameter>>) {
    return static_cast<Parameter&&>(held);
  } else {
    return held.get();
  }
}

}  // namespace troth::detail
