// Turns values into parcels and back. Fields are written one by one, so padding never leaves a struct.
#pragma once

#include <bit>
#include <cstring>
#include <typeinfo>
#include <utility>

#include "troth/buffer.hpp"
#include "troth/detail/calls.hpp"
#include "troth/detail/decoded.hpp"
#include "troth/detail/padding.hpp"
#include "troth/detail/prefetch.hpp"
#include "troth/detail/stack.hpp"
#include "troth/detail/traits.hpp"

namespace troth::detail {

// The codec's way into the handle classes.
struct Access {
  template <class T>
  static Cell* cell(const future<T>& from) {
    return from.cell_;
  }
  template <class T>
  static Decoded*& decoded(const future<T>& from) {
    return from.decoded_;
  }
  template <class T>
  static Cell* take(future<T>& from) {
    if (from.decoded_ == &borrowed_mark && from.cell_ != nullptr) retain(from.cell_);  // a mutable member
    return std::exchange(from.cell_, nullptr);
  }
  template <class T>
  static Handle take(const promise<T>& from) {
    return {std::exchange(from.cell_, nullptr), from.set_ ? Role::spent : Role::promise,
            has_small_values<T>()};
  }
  template <class Future>
  static Future adopt(Cell* cell, bool borrowed = false) {
    Future made;
    made.cell_ = cell;
    if (borrowed) made.decoded_ = &borrowed_mark;
    return made;
  }
  // Another handle on the same promise. Requires: `from` is valid.
  template <class To, class From>
  static future<To> recast(const future<From>& from) {
    retain(from.cell_);
    return adopt<future<To>>(from.cell_);
  }
  template <class Promise>
  static Promise adopt(Handle handle) {
    return Promise(handle.cell, handle.role != Role::promise);
  }
  template <class T>
  static Slice share(const buffer<T>& from, bool given_up) {
    return from.share(given_up);
  }
  template <class Buffer>
  static Buffer adopt(Slice slice, bool borrowed) {
    Buffer made;
    made.slice_ = slice;
    borrowed ? made.set(Buffer::State::borrowed) : made.note_held(1);
    return made;
  }
};

// Below this, decoding costs about as much as finding a shared copy.
inline constexpr std::size_t least_shared_bytes = 1024;

// The zeros that come before so many elements at this offset of a body. Those that may be read in place are
// aligned as operator new would align them.
template <class Element>
std::size_t padding_before(std::size_t count, std::size_t offset) {
  constexpr std::size_t alignment = std::max(alignof(Element), alignof(std::max_align_t));
  return count * sizeof(Element) >= least_shared_bytes ? -offset % alignment : 0;
}

template <class T>
buffer<T> copy_to_buffer(std::span<const T> from) {
  buffer<T> copy(from.size());
  if (!from.empty()) std::memcpy(static_cast<void*>(copy.mutable_data()), from.data(), from.size_bytes());
  return copy;
}

struct Pass {
  bool given_up = false;  // what is being written is an rvalue
  GrowingStack stack;
};

// The first pass over a value.
struct Measurer : Pass {
  ParcelShape shape;

  [[nodiscard]] std::size_t offset() const { return shape.body_bytes; }
  void bytes(const void* /*from*/, std::size_t size) { shape.body_bytes += size; }
  template <class T>
  void shared(const future<T>& from, Role /*role*/) {
    prefetch_to_write(Access::cell(from));  // the second pass counts a reference
    ++shape.handles;
  }
  template <class T>
  void moved(future<T>& /*from*/, Role /*role*/) {
    ++shape.handles;
  }
  template <class T>
  void moved(const promise<T>& /*from*/) {
    ++shape.handles;
  }
  template <class Elements>
  void array(const Elements& from) {
    ++shape.buffers;
    shape.buffer_bytes += from.size() * sizeof(typename Elements::value_type);
  }
};

// The second pass, into a parcel of the measured shape.
class Writer : public Pass {
 public:
  explicit Writer(Parcel& into)
      : parcel_(into), body_(into.body), handle_(into.handles().data()), slice_(into.buffers().data()) {}

  [[nodiscard]] std::size_t offset() const { return body_ - parcel_.body; }
  template <class T>
  void bytes(const T* from, std::size_t size) {
    if (size != 0) std::memcpy(body_, from, size);
    if constexpr (holds<AnyAsBytes, T>) note_padded(parcel_, {body_, size}, from, size, &Digest::of<T>);
    body_ += size;
  }
  template <class T>
  void shared(const future<T>& from, Role role) {
    Cell* const cell = Access::cell(from);
    if (cell != nullptr) retain(cell);
    *handle_++ = {cell, role, has_small_values<T>()};
  }
  template <class T>
  void moved(future<T>& from, Role role) {
    *handle_++ = {Access::take(from), role, has_small_values<T>()};
  }
  template <class T>
  void moved(const promise<T>& from) {
    *handle_++ = Access::take(from);
  }
  template <class T>
  void array(const buffer<T>& from) {
    add_buffer<T>(Access::share(from, given_up));
  }
  // As a buffer, so that its reader finds it aligned.
  template <class T, std::size_t Extent>
  void array(std::span<T, Extent> from) {
    add_buffer<std::remove_const_t<T>>(Access::share(detail::copy_to_buffer(std::span<const T>(from)), true));
  }

 private:
  template <class T>
  void add_buffer(const Slice& slice) {
    if constexpr (!is_dense<T>())
      note_padded(parcel_, std::as_bytes(std::span(slice_, 1)), slice.data, slice.size, &Digest::of<T>);
    *slice_++ = slice;
  }

  Parcel& parcel_;
  std::byte* body_;
  Handle* handle_;
  Slice* slice_;
};

// A reader makes a T, which would lack what a derived class adds or overrides.
template <class T>
void refuse_derived([[maybe_unused]] const T& value) {
  if constexpr (std::is_polymorphic_v<T> && !std::is_final_v<T>) {
#ifdef __cpp_rtti
    if (typeid(value) != typeid(T)) {
      throw error(
          "an object of a derived class was sent as its base class, so it would not arrive whole; send it as "
          "its own class, or in a std::variant");
    }
#else
    static_assert(misused<T>, "troth: without RTTI, a value with virtual functions must be of a final class");
#endif
  }
}

template <class Part, class Whole>
bool lies_within(const Part& part, const Whole& whole) {
  const auto address = [](const auto& of) { return reinterpret_cast<std::uintptr_t>(std::addressof(of)); };
  return address(part) - address(whole) < sizeof whole;
}

template <class Sink, class T>
void encode(Sink& sink, const T& value);

// Writes one sequence, which has the elements of all of `pieces`.
template <class Sink, class Piece, std::size_t Extent>
void encode_sequence(Sink& sink, std::span<const Piece, Extent> pieces) {
  using Element = typename Piece::value_type;
  std::uint64_t count = 0;
  for (const Piece& piece : pieces) count += piece.size();
  detail::encode(sink, count);
  if constexpr (FlatElement<Element>) {
    static constexpr std::array<char, most_alignment> zeros{};
    sink.bytes(zeros.data(), padding_before<Element>(count, sink.offset()));
    for (const Piece& piece : pieces) sink.bytes(piece.data(), piece.size() * sizeof(Element));
  } else {
    for (const Piece& piece : pieces) {
      for (const auto& element : piece) detail::encode<Sink, Element>(sink, element);
    }
  }
}

template <class Sink, class T>
void encode(Sink& sink, const T& value) {
  static_assert(alignof(T) <= most_alignment,
                "troth: a value cannot be aligned to over 64 bytes; lower its alignas");
  if constexpr (Recursive<T>) {
    if (sink.stack.is_low()) return sink.stack.grow_for([&] { detail::encode(sink, value); });
  }
  if constexpr (is_flat<T>()) {
    sink.bytes(std::addressof(value), sizeof value);
  } else if constexpr (Saved<T>) {
    detail::refuse_derived(value);
    const bool given_up = sink.given_up;
    const auto write = [&]<class Part>(const Part& part) {
      if constexpr (is_span<Part>) {
        sink.array(part);
      } else {
        // What the object only refers to may have other owners, who go on writing to it.
        sink.given_up = given_up && detail::lies_within(part, value);
        detail::encode(sink, part);
      }
    };
    detail::with_saved(value, [&](const auto&... part) { (write(part), ...); });
    sink.given_up = given_up;
  } else if constexpr (std::is_same_v<T, long double>) {
    sink.bytes(&value, long_double_bytes);
  } else if constexpr (Scalar<T>) {
    detail::encode(sink, std::array{value.real(), value.imag()});
  } else if constexpr (is_a<T, future>) {
    sink.shared(value, Role::future);
  } else if constexpr (is_a<T, promise>) {
    sink.moved(value);
  } else if constexpr (is_a<T, buffer>) {
    sink.array(value);
  } else if constexpr (is_a<T, any>) {
    value.write(sink);
  } else if constexpr (Sequence<T>) {
    detail::encode_sequence(sink, std::span<const T, 1>(&value, 1));
  } else if constexpr (is_array<T>) {
    for (const auto& element : value) detail::encode(sink, element);
  } else if constexpr (Sorted<T>) {
    detail::encode(sink, std::uint64_t{value.size()});
    for (const auto& element : value) detail::encode(sink, element);
  } else if constexpr (is_a<T, std::optional>) {
    detail::encode(sink, value.has_value());
    if (value) detail::encode(sink, *value);
  } else if constexpr (is_a<T, std::variant>) {
    detail::encode(sink, static_cast<std::uint32_t>(value.index()));
    std::visit([&](const auto& held) { detail::encode(sink, held); }, value);
  } else if constexpr (Tuple<T> || Struct<T>) {
    detail::with_members(value,
                         [&](auto /*types*/, const auto&... member) { (detail::encode(sink, member), ...); });
  } else {
    refuse_type<T>();
  }
}

// Calls `write` twice, with each kind of sink.
template <class Write>
Parcel* build_parcel(const Write& write) {
  Measurer measurer;
  write(measurer);
  Parcel* parcel = new_parcel(measurer.shape);
  Writer writer(*parcel);
  write(writer);
  return parcel;
}

template <class T>
Parcel* encode_value(const T& value, bool given_up) {
  static_assert(!holds<Any<promise>, T>,
                "troth: a value cannot hold a promise, because many may read it and only one may set it; "
                "pass the promise as an argument");
  return detail::build_parcel([&](auto& sink) {
    sink.given_up = given_up;
    detail::encode(sink, value);
  });
}

// A buffer that has been given up must not stay with its giver, or its reader could not take it over.
template <class T>
void let_go(T& given_up) {
  if constexpr (holds<Any<buffer>, T> && std::is_move_constructible_v<T>)
    static_cast<void>(T(std::move(given_up)));
}

template <class T>
Parcel* encode_given_up(T& value) {
  Parcel* const parcel = detail::encode_value(value, true);
  detail::let_go(value);
  return parcel;
}

// Reads a parcel from its start, and never past its end.
//
// A plain task cannot keep or move from what it takes by const reference, and the parcel outlives the call.
// So such futures and buffers *borrow* the parcel's references, which spares two contended updates each.
class Reader {
 public:
  // The only reader of a task's arguments `consumes` their handles. A value's readers share them.
  Reader(Parcel& from, bool consumes, bool borrows = false)
      : start_(from.body),
        body_(from.body, from.body_bytes),
        handles_(from.handles()),
        slices_(from.buffers()),
        consumes_(consumes),
        borrows_(borrows),
        takes_buffers_(consumes && from.references.load(std::memory_order_acquire) == 1) {}

  // Returns how it was.
  bool set_borrowing(bool borrows) { return std::exchange(borrows_, borrows); }
  // Requires: nobody else will read the parcel.
  void set_taking_buffers(bool takes) { takes_buffers_ = takes; }
  GrowingStack& stack() { return stack_; }

  std::span<const std::byte> take(std::size_t size) {
    expect(size <= body_.size());
    return std::exchange(body_, body_.subspan(size)).first(size);
  }
  // The bytes of a whole sequence's elements.
  template <FlatElement Element>
  std::span<const std::byte> take_elements() {
    std::uint64_t count = 0;
    std::memcpy(&count, take(sizeof count).data(), sizeof count);
    expect_elements(count, sizeof(Element));
    take(padding_before<Element>(count, body_.data() - start_));
    return take(count * sizeof(Element));
  }
  // Checks a length before anything is allocated for it.
  void expect_elements(std::size_t count, std::size_t least_bytes_each) const {
    expect(least_bytes_each == 0 ? count <= max_value_bytes : count <= body_.size() / least_bytes_each);
  }
  template <class Future>
  Future future() {
    Handle& slot = next(handles_);
    if (consumes_) return Access::adopt<Future>(std::exchange(slot.cell, nullptr));
    if (borrows_) {
      prefetch_to_write(slot.cell);  // it is likely to be passed on
    } else if (slot.cell != nullptr) {
      prefetch_cell_ahead(handles_, 0);
      retain(slot.cell);
    }
    return Access::adopt<Future>(slot.cell, borrows_);
  }
  template <class Promise>
  Promise promise() {
    expect(consumes_);
    Handle& slot = next(handles_);
    return Access::adopt<Promise>(Handle{std::exchange(slot.cell, nullptr), slot.role});
  }
  void skip_handle() { next(handles_); }
  template <class Buffer>
  Buffer buffer() {
    Slice& slot = next(slices_);
    if (takes_buffers_ && !borrows_) return Access::adopt<Buffer>(std::exchange(slot, {}), false);
    if (slot.owner != nullptr && !borrows_) slot.owner->references.fetch_add(1, std::memory_order_relaxed);
    return Access::adopt<Buffer>(slot, borrows_);
  }
  // It lasts as long as the parcel.
  template <class Span>
  Span span() {
    using Element = typename Span::value_type;
    const Slice& slot = next(slices_);
    return Span(reinterpret_cast<const Element*>(slot.data), slot.size / sizeof(Element));
  }
  static void expect(bool condition) {
    if (!condition) refuse_mismatch();
  }

 private:
  template <class T>
  static T& next(std::span<T>& table) {
    expect(!table.empty());
    T& first = table.front();
    table = table.subspan(1);
    return first;
  }

  const std::byte* start_;
  std::span<const std::byte> body_;
  std::span<Handle> handles_;
  std::span<Slice> slices_;
  bool consumes_;
  bool borrows_;
  bool takes_buffers_;
  GrowingStack stack_;
};

template <class T>
T decode_exactly(Reader& reader);

// A const T is written as a T, so it is read as one.
template <class T>
std::remove_cv_t<T> decode(Reader& reader) {
  return decode_exactly<std::remove_cv_t<T>>(reader);
}

template <class T>
T from_bytes(const std::byte* bytes) {
  std::array<std::byte, sizeof(T)> aligned;
  std::memcpy(aligned.data(), bytes, sizeof(T));
  return std::bit_cast<T>(aligned);
}

// What T's hook saved, as a tuple. A hook may keep what it is given, so nothing in it is borrowed but spans.
template <Saved T>
auto decode_saved(Reader& reader) {
  const auto read = [&]<class Part>(TypeList<Part>) {
    if constexpr (is_span<Part>) {
      return reader.span<std::span<const typename Part::value_type, Part::extent>>();
    } else {
      return decode<Part>(reader);
    }
  };
  const bool borrowed = reader.set_borrowing(false);
  auto parts = [&]<class... Parts>(TypeList<Parts...>) {
    return std::tuple<decltype(read(TypeList<Parts>{}))...>{read(TypeList<Parts>{})...};
  }(parts_of<T>());
  reader.set_borrowing(borrowed);
  return parts;
}

template <Saved T, class... Parts>
T load(std::tuple<Parts...>&& parts) {
  constexpr bool loads = requires {
    { value_traits<T>::load(std::declval<Parts>()...) } -> std::convertible_to<T>;
  };
  static_assert(loads,
                "troth: value_traits<T> needs a static T load(...) that takes what its save returns, one "
                "parameter for each element of a tuple");
  if constexpr (loads) {
    return std::apply([](Parts&... part) -> T { return value_traits<T>::load(std::move(part)...); }, parts);
  } else {
    __builtin_unreachable();
  }
}

template <class T>
[[gnu::noinline]] T decode_on_new_stack(Reader& reader) {
  std::optional<T> decoded;
  reader.stack().grow_for([&] { decoded.emplace(decode<T>(reader)); });
  return std::move(*decoded);
}

template <class T>
T sequence_from(std::span<const std::byte> bytes) {
  using Element = typename T::value_type;
  const std::size_t count = bytes.size() / sizeof(Element);
  T sequence;
  if (bytes.size() >= large_copy_bytes) {
    sequence.reserve(count);
    expect_large_copy(sequence.data(), bytes.size());
  }
  // Making the elements from the bytes spares a pass that clears them first.
  if constexpr (std::copyable<Element>) {
    if (reinterpret_cast<std::uintptr_t>(bytes.data()) % alignof(Element) == 0) {
      const auto* const first = reinterpret_cast<const Element*>(bytes.data());
      sequence.assign(first, first + count);
    }
  }
  if constexpr (std::default_initializable<Element>) {
    if (sequence.size() != count) {
      sequence.resize(count);
      std::memcpy(static_cast<void*>(sequence.data()), bytes.data(), bytes.size());
    }
  } else {
    for (std::size_t i = sequence.size(); i < count; ++i)
      sequence.push_back(from_bytes<Element>(bytes.data() + i * sizeof(Element)));
  }
  return sequence;
}

template <class T>
T decode_sequence(Reader& reader) {
  using Element = typename T::value_type;
  if constexpr (FlatElement<Element>) {
    return sequence_from<T>(reader.take_elements<Element>());
  } else {
    const auto count = decode<std::uint64_t>(reader);
    reader.expect_elements(count, 0);
    T sequence;
    sequence.reserve(std::min<std::size_t>(count, 4096));
    for (std::size_t i = 0; i < count; ++i) sequence.push_back(decode<Element>(reader));
    return sequence;
  }
}

template <class T>
T decode_sorted(Reader& reader) {
  const auto count = decode<std::uint64_t>(reader);
  reader.expect_elements(count, 0);
  T sorted;
  for (std::size_t i = 0; i < count; ++i)
    sorted.emplace_hint(sorted.end(), decode<typename T::value_type>(reader));
  return sorted;
}

template <class T, std::size_t Index = 0>
T decode_alternative(Reader& reader, std::size_t wanted) {
  if constexpr (Index + 1 < std::variant_size_v<T>) {
    if (wanted != Index) return decode_alternative<T, Index + 1>(reader, wanted);
  }
  Reader::expect(wanted == Index);
  return T(std::in_place_index<Index>, decode<std::variant_alternative_t<Index, T>>(reader));
}

// Braces decode members from left to right. Nothing is default-constructed, which would make a promise.
template <class T>
T decode_exactly(Reader& reader) {
  if constexpr (sizeof(T) >= large_type_bytes) static_cast<void>(&is_noted_as_large<sizeof(T)>);
  if constexpr (Recursive<T>) {
    if (reader.stack().is_low()) return decode_on_new_stack<T>(reader);
  }
  if constexpr (is_flat<T>()) {
    return from_bytes<T>(reader.take(sizeof(T)).data());
  } else if constexpr (Saved<T>) {
    return detail::load<T>(decode_saved<T>(reader));
  } else if constexpr (std::is_same_v<T, long double>) {
    T value = 0;
    std::memcpy(&value, reader.take(long_double_bytes).data(), long_double_bytes);
    return value;
  } else if constexpr (Scalar<T>) {
    const auto [real, imaginary] = decode<std::array<typename T::value_type, 2>>(reader);
    return {real, imaginary};
  } else if constexpr (is_a<T, future>) {
    return reader.future<T>();
  } else if constexpr (is_a<T, promise>) {
    return reader.promise<T>();
  } else if constexpr (is_a<T, buffer>) {
    if (detail::is_mutable_element<typename T::value_type>()) {
      return static_cast<const T&>(reader.buffer<T>());  // a copy
    } else {
      return reader.buffer<T>();
    }
  } else if constexpr (is_a<T, any>) {
    return T::read(reader);
  } else if constexpr (Sequence<T>) {
    return decode_sequence<T>(reader);
  } else if constexpr (Sorted<T>) {
    return decode_sorted<T>(reader);
  } else if constexpr (is_array<T>) {
    return [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      return T{((void)Index, decode<typename T::value_type>(reader))...};
    }(std::make_index_sequence<std::tuple_size_v<T>>{});
  } else if constexpr (is_a<T, std::optional>) {
    if (decode<std::uint8_t>(reader) == 0) return std::nullopt;
    return T(std::in_place, decode<typename T::value_type>(reader));
  } else if constexpr (is_a<T, std::variant>) {
    return decode_alternative<T>(reader, decode<std::uint32_t>(reader));
  } else if constexpr (Tuple<T> || Struct<T>) {
    return [&]<class... Members>(TypeList<Members...>) {
      return T{decode<Members>(reader)...};
    }(MemberTypes<T>{});
  } else {
    refuse_type<T>();
    __builtin_unreachable();
  }
}

// Throws the value's error, if it is one.
template <class T>
T decode_value(Parcel& value, bool borrows = false) {
  if (value.failed) [[unlikely]] {
    rethrow(value);
  }
  if constexpr (!std::is_void_v<T>) {
    Reader reader(value, false, borrows);
    return decode<T>(reader);
  }
}

}  // namespace troth::detail
