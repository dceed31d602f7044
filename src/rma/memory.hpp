// What a domain lets its peers reach: chosen words of a few tables, and the values that some of them name.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace troth::rma {

using Peer = std::uint32_t;
using Bytes = std::span<const std::byte>;

// Word `index` of record `slot` in one of the target's tables.
struct Word {
  std::uint8_t table = 0;
  std::uint8_t index = 0;  // its offset in the record, divided by 8
  std::uint32_t slot = 0;
};

// What peers may do to a word, as bits.
namespace allow {
inline constexpr std::uint8_t get = 1;
inline constexpr std::uint8_t put = 2;
inline constexpr std::uint8_t fetch_add = 4;
inline constexpr std::uint8_t swap = 8;
inline constexpr std::uint8_t compare_swap = 16;
inline constexpr std::uint8_t enlist = 32;
// The word is 0 or names a Source, so what a get or a swap finds may be fetched. Only 0 may be swapped in.
inline constexpr std::uint8_t fetch = 64;
}  // namespace allow

// Records of one size. Local threads use the same words meanwhile, with the processor's atomics.
struct Table {
  static constexpr std::size_t max_words = 32;

  std::byte* base = nullptr;
  std::uint32_t record_bytes = 0;  // a multiple of 8
  std::uint32_t slots = 0;
  std::array<std::uint8_t, max_words> allowed{};  // by Word::index
  std::uint32_t source_offset = 0;                // from where a word points to its Source
};

inline constexpr std::size_t max_tables = 8;
using Tables = std::array<Table, max_tables>;

// A list is a word that holds 0, the newest node, or `closed_list`. A node begins with the word's old value.
inline constexpr std::uint64_t closed_list = 1;
inline constexpr std::size_t list_node_bytes = 64;

struct Piece {
  const void* owner = nullptr;  // not read here
  const std::byte* data = nullptr;
  std::size_t size = 0;
};

// A value that can be fetched. In memory it is followed by `inline_bytes`, and then, at a multiple of 8, by
// `piece_count` pieces. A reader gets the inline bytes, and then each piece at a multiple of piece_alignment.
// It must not change until every reader's completion has been raised.
struct alignas(8) Source {
  std::uint32_t inline_bytes = 0;
  std::uint32_t piece_count = 0;
};
inline constexpr std::size_t piece_alignment = 64;

// One thread's way to memory that every node of the domain can use and free. No call may block.
class Allocator {
 public:
  enum class Need : std::uint8_t {
    optional,   // the rest of a value whose head will do
    essential,  // null ends the job, with Status::no_memory
  };

  virtual ~Allocator() = default;
  // For a delivery. Aligned to piece_alignment, or null.
  virtual std::byte* take_buffer(std::size_t size, Need need) = 0;
  virtual void give_back_buffer(std::byte* buffer) = 0;
  // For a list's node or a part of a ring, which are essential. Aligned to 8, or null.
  virtual void* allocate(std::size_t size) = 0;
  virtual void deallocate(void* memory, std::size_t size) = 0;
};

}  // namespace troth::rma
