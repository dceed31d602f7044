// A chain's steps as they go on the wire. Chain writes this form, and Program reads it.
//
// A step is its verb, and then:
//   get                         word              word:   table and index in a byte, slot, [generation]
//   put, swap, fetch_add        word, number
//   compare_swap                word, number, number
//   enlist                      word, length, contents
//   branch                      target step, step, test, mask + 1, value
//   notify, deliver, answer     notice            notice: a byte of masks, tag, the words that are not 0
//   fetch                       notice, step, offset, size + 1, limit + 1, head + 1
//
// A slot and a generation have 4 bytes. A number is one byte, or a mark and then 4 or 8, so neither end loops
// over it. Adding 1 makes the usual value, which has every bit set, a short one.
#pragma once

#include <cstring>

#include "rma/memory.hpp"

namespace troth::rma {

inline constexpr unsigned checks_generation = 0x10;  // in a verb's byte
inline constexpr unsigned table_shift = 5;
inline constexpr unsigned result_shift = 4;  // in a notice's masks, above those of the words present
inline constexpr std::uint8_t end_of_chain = 0xff;
inline constexpr std::uint8_t four_bytes_mark = 0xfe;
inline constexpr std::uint8_t eight_bytes_mark = 0xff;
inline constexpr std::size_t max_node_contents = list_node_bytes - sizeof(std::uint64_t);

// Requires: there is room for the longest step.
class StepWriter {
 public:
  explicit StepWriter(std::byte* place) : place_(place) {}

  [[nodiscard]] std::byte* place() const { return place_; }

  template <class T>
  StepWriter& fixed(T value) {
    std::memcpy(place_, &value, sizeof value);
    place_ += sizeof value;
    return *this;
  }
  StepWriter& byte(std::uint64_t value) { return fixed(static_cast<std::uint8_t>(value)); }
  StepWriter& bytes(Bytes all) {
    if (!all.empty()) std::memcpy(place_, all.data(), all.size());
    place_ += all.size();
    return *this;
  }
  [[gnu::always_inline]] StepWriter& number(std::uint64_t value) {
    if (value < four_bytes_mark) return byte(value);
    if (value <= UINT32_MAX) return byte(four_bytes_mark).fixed(static_cast<std::uint32_t>(value));
    return byte(eight_bytes_mark).fixed(value);
  }

 private:
  std::byte* place_;
};

}  // namespace troth::rma
