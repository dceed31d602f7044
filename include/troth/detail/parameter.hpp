// Reads a task's arguments back, as argument.hpp wrote them. What is kept for a parameter depends on how it
// is taken:
//
// - A T is its own, and takes over the buffers of a value that nobody else can read.
// - A plain task's const T& views the parcel's own bytes, if T is a vector of flat elements or has a `view`
// hook.
// - Any other const T& that may be large is a copy that the tasks of this process share, if many read it.
// - The rest are their own too. A plain task's borrow the parcel's buffers and futures.
#pragma once

#include "troth/detail/argument.hpp"
#include "troth/detail/sharing.hpp"

namespace troth::detail {

template <class T>
concept Viewable = Saved<T> && requires { typename value_traits<T>::view; };

// What decoding does to the floating-point mode and flags must not show, since a shared copy needs none.
template <class T>
struct Decoding {
  Decoding() = default;
  Decoding(const Decoding&) = delete;
  Decoding& operator=(const Decoding&) = delete;
  ~Decoding() {
    if constexpr (HasOwnCode<T>) reset_float_mode();
  }
};

class ArgumentReader {
 public:
  explicit ArgumentReader(Invocation call) : reader_(*call.arguments, true), inputs_(call.inputs) {}

  template <class Parameter, bool InCoroutine>
  [[gnu::always_inline]] auto next() {
    using T = std::remove_cvref_t<Parameter>;
    constexpr bool borrows = std::is_lvalue_reference_v<Parameter> && !InCoroutine;
    const Decoding<T> decoding;
    reader_.set_borrowing(borrows);
    const auto passing = decode<Passing>(reader_);
    if constexpr (borrows && Viewable<T>) {
      return view<T>(passing);
    } else if constexpr (borrows && ReadableInPlace<T>) {
      return in_place<T>(passing);
    } else if constexpr (std::is_lvalue_reference_v<Parameter> && InCoroutine && Keepable<T>) {
      return kept<T>(passing);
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
    const void* const shared = share_input(position_, bytes, &decode_to_share<T>);
    if (shared != nullptr) next_input();
    return static_cast<const T*>(shared);
  }

  template <class T>
  OwnOrKept<T> kept(Passing passing) {
    auto shared = passing == Passing::future ? keep_shared<T>(position_, *inputs_[position_]) : nullptr;
    if (shared == nullptr) return {std::optional<T>(std::in_place, own<T, false>(passing))};
    next_input();
    return {std::nullopt, std::move(shared)};
  }

  template <class T>
  VectorInPlace<T> in_place(Passing passing) {
    if (passing == Passing::value) return VectorInPlace<T>(reader_);
    if (passing == Passing::each_future) return VectorInPlace<T>(own<T, true>(passing));
    Reader reader(next_input(), false);
    return VectorInPlace<T>(reader);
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
