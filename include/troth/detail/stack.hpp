// Lets a recursion over a value go as deep as the value does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace troth::detail {

inline constexpr std::size_t stack_segment_bytes = std::size_t{8} << 20;

// Calls `body` on a new stack of stack_segment_bytes or more, and passes on what it throws.
void run_on_new_stack(const std::function<void()>& body);

// Decoding a value and passing it to a task leave several copies of it on the stack. So every stack gets room
// for those of the program's largest type, which is noted as its code is loaded.
inline constexpr std::size_t large_type_bytes = std::size_t{64} << 10;
bool note_large_type(std::size_t bytes) noexcept;
std::size_t stack_for_large_types();
template <std::size_t Bytes>
inline const bool is_noted_as_large = note_large_type(Bytes);

class GrowingStack {
 public:
  // The first call fixes how much of the caller's own stack may be used.
  [[nodiscard]] bool is_low() {
    if (floor_ == 0) floor_ = position() - borrowed_bytes;
    return position() < floor_;
  }

  template <class Body>
  [[gnu::noinline]] void grow_for(const Body& body) {
    const std::uintptr_t outer = floor_;
    run_on_new_stack([&] {
      floor_ = position() - stack_segment_bytes / 2;
      body();
    });
    floor_ = outer;
  }

 private:
  static constexpr std::size_t borrowed_bytes = std::size_t{64} << 10;

  static std::uintptr_t position() { return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)); }

  std::uintptr_t floor_ = 0;
};

}  // namespace troth::detail
