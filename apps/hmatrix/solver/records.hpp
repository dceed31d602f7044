// The bytes of a file of factors: a header, an index, and then a record for each entry of the index.
//
// A record is a block of L or W that is low-rank or at most one panel high. It is written and read where that
// block is kept, and has a checksum of its own. Numbers are little-endian.
#pragma once

#include <optional>

#include "hmatrix/hints.hpp"
#include "hmatrix/solver/matrix.hpp"

namespace hmatrix::records {

using Bytes = troth::buffer<char>;

struct Header {
  std::array<char, 7> magic{'T', 'r', 'o', 't', 'h', 'L', 'U'};
  char version = '2';
  std::uint64_t fingerprint = 0;  // Of the matrix and the settings.
  std::uint64_t records = 0;
  std::uint64_t index_checksum = 0;
};

struct Entry {
  std::uint32_t level, row, column, side;
  std::uint64_t bytes;
  std::uint64_t checksum;

  [[nodiscard]] BlockId id() const { return {{level, row}, {level, column}, static_cast<Side>(side)}; }
};

// One matrix of a record: a dense leaf, a pivot, or a panel of a factor. A left factor comes before its
// right.
struct Slot {
  std::uint32_t form;
  Range rows;
  Range columns;
};

template <class T>
struct Record {
  std::vector<Slot> slots;
  std::vector<Matrix<T>> matrices;
};

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed = 0);

template <class T>
Bytes pack(const std::vector<Slot>& slots, const std::vector<Matrix<T>>& matrices);
Entry describe(BlockId id, const Bytes& record);
Bytes pack_index(std::uint64_t fingerprint, const std::vector<Entry>& index);

// These give nothing for bytes that are damaged.
std::optional<Header> unpack_header(const Bytes& bytes);
std::optional<std::vector<Entry>> unpack_index(const Header& header, const Bytes& bytes);
// With `real_parts`, the record's numbers are complex and T is not.
template <class T>
std::optional<Record<T>> unpack(const Entry& entry, const Bytes& bytes, bool real_parts);

}  // namespace hmatrix::records
