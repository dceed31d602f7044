#include "hmatrix/solver/records.hpp"

#include <xxhash.h>

#include <cstring>

namespace hmatrix::records {
namespace {

// What comes before each matrix's entries.
struct Prefix {
  Slot slot;
  std::uint32_t rows, columns, precision;
  std::uint64_t bytes;
};

char* append(char* out, const void* from, std::size_t bytes) {
  return std::copy_n(static_cast<const char*>(from), bytes, out);
}

}  // namespace

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

template <class T>
Bytes pack(const std::vector<Slot>& slots, const std::vector<Matrix<T>>& matrices) {
  std::size_t size = 0;
  for (const Matrix<T>& matrix : matrices) size += sizeof(Prefix) + matrix.bytes.size();
  Bytes record(size);
  char* out = record.mutable_data();
  for (std::size_t i = 0; i < slots.size(); ++i) {
    const Matrix<T>& matrix = matrices[i];
    const Prefix prefix{slots[i], matrix.rows, matrix.columns, static_cast<std::uint32_t>(matrix.precision),
                        matrix.bytes.size()};
    out = append(append(out, &prefix, sizeof prefix), matrix.bytes.data(), matrix.bytes.size());
  }
  return record;
}

Entry describe(BlockId id, const Bytes& record) {
  return {id.rows.level,    id.rows.index,
          id.columns.index, static_cast<std::uint32_t>(id.side),
          record.size(),    checksum(std::as_bytes(record.span()))};
}

Bytes pack_index(std::uint64_t fingerprint, const std::vector<Entry>& index) {
  const auto entries = std::as_bytes(std::span(index));
  const Header header{
      .fingerprint = fingerprint, .records = index.size(), .index_checksum = checksum(entries)};
  Bytes bytes(sizeof header + entries.size());
  append(append(bytes.mutable_data(), &header, sizeof header), entries.data(), entries.size());
  return bytes;
}

std::optional<Header> unpack_header(const Bytes& bytes) {
  Header header{.magic = {}};
  if (bytes.size() == sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != Header{}.magic || header.version < '1' || header.version > Header{}.version)
    return std::nullopt;
  return header;
}

std::optional<std::vector<Entry>> unpack_index(const Header& header, const Bytes& bytes) {
  if (bytes.empty() || checksum(std::as_bytes(bytes.span())) != header.index_checksum) return std::nullopt;
  std::vector<Entry> index(bytes.size() / sizeof(Entry));
  std::memcpy(index.data(), bytes.data(), index.size() * sizeof(Entry));
  return index;
}

template <class T>
std::optional<Record<T>> unpack(const Entry& entry, const Bytes& bytes, bool real_parts) {
  if (bytes.empty() || checksum(std::as_bytes(bytes.span())) != entry.checksum) return std::nullopt;
  Record<T> record;
  for (std::span rest = std::as_bytes(bytes.span()); !rest.empty();) {
    Prefix prefix{};
    if (rest.size() < sizeof prefix) return std::nullopt;
    std::memcpy(&prefix, rest.data(), sizeof prefix);
    rest = rest.subspan(sizeof prefix);
    if (rest.size() < prefix.bytes) return std::nullopt;
    troth::buffer<std::byte> entries(prefix.bytes / (real_parts ? 2 : 1));
    const std::size_t run =
        real_parts && !entries.empty() ? entries.size() / prefix.rows / prefix.columns : entries.size();
    for (std::size_t at = 0; at < entries.size(); at += run)
      std::ranges::copy(rest.subspan(2 * at, run), entries.mutable_data() + at);
    rest = rest.subspan(prefix.bytes);
    record.slots.push_back(prefix.slot);
    record.matrices.push_back(
        {std::move(entries), prefix.rows, prefix.columns, static_cast<Precision>(prefix.precision)});
  }
  return record;
}

template Bytes pack(const std::vector<Slot>&, const std::vector<Matrix<double>>&);
template Bytes pack(const std::vector<Slot>&, const std::vector<Matrix<Complex>>&);
template std::optional<Record<double>> unpack(const Entry&, const Bytes&, bool);
template std::optional<Record<Complex>> unpack(const Entry&, const Bytes&, bool);

}  // namespace hmatrix::records
