#pragma once

#include <cstring>
#include <span>
#include <type_traits>
#include <utility>

#include "troth/detail/calls.hpp"
#include "troth/detail/traits.hpp"

namespace troth {

namespace detail {
struct Access;
}

// An array that is built in place. Once it has been moved into a value or an argument, it is never copied
// inside a machine.
//
// Invariant: memory that the program may still have a pointer to write through belongs to one buffer alone.
// Whoever else asks for it gets a snapshot, which is taken again only if the contents have changed.
template <class T>
class buffer {
  static_assert(
      detail::is_plain<T>() && alignof(T) <= detail::most_alignment,
      "troth: a buffer holds plain data: numbers, and arrays and plain structs of them, with no pointer. "
      "For a class that is as plain, write template <> struct troth::value_traits<T> : troth::as_bytes {};");

 public:
  using value_type = T;

  buffer() = default;
  // The elements are not initialised.
  explicit buffer(std::size_t count) {
    if (count == 0) return;
    const std::size_t bytes = count > SIZE_MAX / sizeof(T) ? SIZE_MAX : count * sizeof(T);
    detail::Block* block = detail::new_block(bytes);
    slice_ = {block, block->data(), bytes};
    set(State::fresh);
    note_held(1);
  }
  buffer(const buffer& other) : slice_(other.share(false)) { note_held(1); }
  buffer(buffer&& other) noexcept { swap(other); }
  // Not by value, since in a template Clang 16 never destroys that parameter of `b = {}`.
  // NOLINTNEXTLINE(*-unhandled-self-assignment,cert-oop54-cpp,*-assignment-signature,*-unconventional-assign-operator)
  buffer& operator=(const buffer& other) { return *this = buffer(other); }
  buffer& operator=(buffer&& moved) noexcept {
    buffer other(std::move(moved));
    swap(other);
    return *this;
  }
  ~buffer() {
    if (slice_.owner == nullptr || state() == State::borrowed) return;
    note_held(-1);
    detail::release(slice_.owner);
    if (snapshot_ != nullptr) detail::release(snapshot_);
  }

  [[nodiscard]] T* mutable_data() {
    if (state() == State::fresh) {
      set(State::exposed);
    } else if (state() != State::exposed && !empty()) {
      throw error(
          "a buffer cannot be written once it has been copied, set or sent; troth::writable gives one that "
          "can");
    }
    return reinterpret_cast<T*>(slice_.data);
  }
  [[nodiscard]] const T* data() const { return reinterpret_cast<const T*>(slice_.data); }
  [[nodiscard]] std::size_t size() const { return slice_.size / sizeof(T); }
  [[nodiscard]] bool empty() const { return slice_.size == 0; }
  [[nodiscard]] const T* begin() const { return data(); }
  [[nodiscard]] const T* end() const { return data() + size(); }
  [[nodiscard]] std::span<const T> span() const { return {data(), size()}; }
  const T& operator[](std::size_t index) const { return data()[index]; }

 private:
  friend detail::Access;
  template <class Same>
  friend buffer<Same> writable(buffer<Same>&& from);

  enum class State : std::uint8_t {
    frozen,
    borrowed,     // frozen, and with no reference of its own; see Reader
    fresh,        // it may be written
    exposed,      // mutable_data() has been called
    snapshotted,  // and it has since been copied
  };

  [[nodiscard]] State state() const { return state_.load(std::memory_order_relaxed); }
  void set(State state) const { state_.store(state, std::memory_order_relaxed); }
  void note_held(int change) const {
    if (slice_.owner == nullptr) return;
    const auto* const header = reinterpret_cast<const std::byte*>(slice_.owner);
    detail::note_held(header, static_cast<std::size_t>(slice_.data - header) + slice_.size, change);
  }

  // Returns a new reference to the contents. If the buffer is `given_up`, so are the pointers into it.
  detail::Slice share(bool given_up) const {
    const bool stays_exposed = state() >= State::exposed && !given_up;
    if (state() >= State::fresh) set(stays_exposed ? State::snapshotted : State::frozen);
    if (detail::is_mutable_element<T>() && !empty()) {
      detail::Block* unshared = nullptr;
      const detail::Slice copy = detail::share_snapshot(slice_, unshared);
      detail::release(unshared);
      return copy;
    }
    if (stays_exposed) return detail::share_snapshot(slice_, snapshot_);
    if (slice_.owner != nullptr) slice_.owner->references.fetch_add(1, std::memory_order_relaxed);
    return slice_;
  }

  void swap(buffer& other) noexcept {
    std::swap(slice_, other.slice_);
    std::swap(snapshot_, other.snapshot_);
    const State mine = state();
    set(other.state());
    other.set(mine);
  }

  detail::Slice slice_;
  mutable detail::Block* snapshot_ = nullptr;
  mutable std::atomic<State> state_{State::frozen};
};

// A buffer with the same contents, whose mutable_data() may be called. It takes over the memory if nobody
// else holds it, as when a task's by-value parameter is the last reader of a value, and otherwise copies it.
template <class T>
[[nodiscard]] buffer<T> writable(buffer<T>&& from) {
  using State = typename buffer<T>::State;
  buffer<T> given = std::move(from);
  if (given.empty() || given.state() == State::fresh || given.state() == State::exposed) return given;
  if (given.state() != State::borrowed &&
      (given.slice_.owner->is_exclusive() || detail::take_from_cache(*given.slice_.owner))) {
    given.slice_.owner->renew();
    given.set(given.state() == State::frozen ? State::fresh : State::exposed);
    return given;
  }
  buffer<T> copy(given.size());
  std::memcpy(copy.slice_.data, given.data(), given.slice_.size);
  return copy;
}

}  // namespace troth
