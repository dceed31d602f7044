// Which values their readers may share, and need not each decode; see runtime/domain/decoded_cache.hpp.
#pragma once

#include "troth/detail/codec.hpp"

namespace troth::detail {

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
      return !DeclaredShareable<T>;
    } else if constexpr (is_a<T, buffer>) {
      return MutableElement<typename T::value_type>;
    } else {
      return is_a<T, any>;
    }
  }
  template <class T>
  static constexpr bool passes = test<T>();
};

struct AnyUnseenElements {
  template <class T>
  static constexpr bool passes = requires {
    requires is_a<T, buffer>;
    requires UnseenElement<typename T::value_type>;
  };
};

// As AnyChangeable, for what is known only at run time.
template <class T>
bool may_hide_mutable() {
  return holds<AnyUnseenElements, T> && any_element_hides_mutable;
}

// Encoding or decoding it may run the program's hooks or comparisons.
template <class T>
concept HasOwnCode = holds<AnySaved, T> || holds<AnySorted, T> || holds<Any<any>, T>;

template <class T>
concept MayHoldFutures = holds<Any<future>, T> || holds<Any<any>, T>;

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

// Gives the any that T's encoding begins with, if the rest is flat or buffers, and no reader can change it.
// That alone can then tell whether a T may be shared.
template <class T>
auto leading_any() {
  if constexpr (is_a<T, any>) {
    return std::type_identity<T>{};
  } else if constexpr (Struct<T> && holds<Any<any>, T>) {
    return []<class First, class... Rest>(TypeList<First, Rest...>) {
      if constexpr (!AnyChangeable::passes<T> && std::is_nothrow_move_constructible_v<T> &&
                    (((is_a<Rest, buffer> || is_flat<Rest>()) && !holds<AnyChangeable, Rest>)&&...))
        return leading_any<First>();
    }(MemberTypes<T>{});
  }
}
template <class T>
concept LedByAny = !std::is_void_v<decltype(leading_any<T>())>;

// About what a decoded copy of the value takes, or 0 if it is not worth sharing.
template <class T, bool AsksAny = LedByAny<T>>
std::size_t shared_bytes(Parcel& value) {
  if (may_hide_mutable<T>()) return 0;
  if constexpr (AsksAny) {
    return decltype(leading_any<T>())::type::shared_bytes(value);
  } else {
    const std::size_t bytes = holds<AnySaved, T> ? value.total_bytes : value.body_bytes;
    constexpr std::size_t growth = holds<AnySorted, T> ? 4 : 1;  // roughly, for the nodes of a tree
    return bytes < least_shared_bytes ? 0 : growth * bytes;
  }
}

template <class T>
std::shared_ptr<const void> decode_to_share(Parcel& from) {
  return std::make_shared<T>(decode_value<T>(from, true));
}

template <class T, class Pointer = const T*>
struct OwnOrShared {
  std::optional<T> own;
  Pointer shared = nullptr;

  [[nodiscard]] const T& get() const { return own ? *own : *shared; }
};
template <class T>
using OwnOrKept = OwnOrShared<T, std::shared_ptr<const T>>;

// A coroutine outlives the parcel, so its copy can borrow nothing.
template <class T>
concept Keepable = Shareable<T> && !HoldsReferences<T>;

// Null if the coroutine is to decode its own.
template <Keepable T>
std::shared_ptr<const T> keep_shared(std::size_t index, Parcel& value) {
  const std::size_t bytes = value.failed ? 0 : shared_bytes<T>(value);
  if (bytes == 0) return nullptr;
  return std::static_pointer_cast<const T>(keep_input(index, value, bytes, &decode_to_share<T>));
}

// In libstdc++ and libc++, a vector is the addresses of its first element, its end and the end of its room.
template <class T>
concept ReadableInPlace =
    is_a<T, std::vector> && !Saved<T> && std::is_same_v<T, std::vector<typename T::value_type>> &&
    FlatElement<typename T::value_type> && Shareable<T> && sizeof(T) == 3 * sizeof(void*);

// A vector whose elements lie in a parcel, unless they are few. One that does is never changed or destroyed.
template <ReadableInPlace T>
class VectorInPlace {
 public:
  explicit VectorInPlace(T own) : own_(std::move(own)) {}
  explicit VectorInPlace(Reader& reader) {
    const std::span<const std::byte> bytes = reader.take_elements<typename T::value_type>();
    const std::array words{bytes.data(), bytes.data() + bytes.size(), bytes.data() + bytes.size()};
    std::memcpy(view_.data(), words.data(), sizeof words);
    const std::span<const std::byte> seen = std::as_bytes(std::span(get()));
    if (bytes.size() < least_shared_bytes || seen.data() != bytes.data() || seen.size() != bytes.size())
      own_.emplace(sequence_from<T>(bytes));
  }

  [[nodiscard]] const T& get() const {
    return own_ ? *own_ : *std::launder(reinterpret_cast<const T*>(view_.data()));
  }

 private:
  std::optional<T> own_;
  alignas(T) std::array<std::byte, sizeof(T)> view_{};
};

}  // namespace troth::detail
