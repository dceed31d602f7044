#include "net/region.hpp"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/require.hpp"

namespace troth::net {
namespace {

constexpr unsigned generation_shift = 32;

bool is_word(Bytes range) {
  return range.size() == word_bytes && reinterpret_cast<std::uintptr_t>(range.data()) % word_bytes == 0;
}

std::atomic_ref<std::uint64_t> word_at(std::span<std::byte> range) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(range.data()));
}

void concatenate(std::span<const Bytes> pieces, std::byte* target) {
  for (const Bytes piece : pieces) target = std::ranges::copy(piece, target).out;
}

void get(std::span<std::byte> range, std::span<std::byte> into) {
  if (is_word(range)) {
    const std::uint64_t value = word_at(range).load();
    std::memcpy(into.data(), &value, word_bytes);
  } else {
    std::ranges::copy(range, into.begin());
  }
}

void put(std::span<std::byte> range, std::span<const Bytes> pieces) {
  if (is_word(range)) {
    std::uint64_t value = 0;
    concatenate(pieces, reinterpret_cast<std::byte*>(&value));
    word_at(range).store(value);
  } else {
    concatenate(pieces, range.data());
  }
}

// The generation is checked by the same instruction that changes the word, since checking first is a race.
Status update(std::atomic_ref<std::uint64_t> word, const Operation& operation, std::uint64_t& seen) {
  seen = word.load();
  while (operation.generation == any_generation || seen >> generation_shift == operation.generation) {
    if (operation.verb == Verb::compare_swap && seen != operation.expected) return Status::ok;
    const std::uint64_t next =
        operation.verb == Verb::fetch_add ? seen + operation.operand : operation.operand;
    if (word.compare_exchange_weak(seen, next)) return Status::ok;
  }
  return Status::stale_generation;
}

Status apply_atomic(std::span<std::byte> region, const Operation& operation) {
  require(operation.into.empty() || operation.into.size() == word_bytes, "an atomic's result is 8 bytes");
  const auto range = locate(region, operation.offset, word_bytes);
  if (!range || !is_word(*range)) return Status::out_of_range;
  std::uint64_t seen = 0;
  const Status status = update(word_at(*range), operation, seen);
  if (!operation.into.empty()) std::memcpy(operation.into.data(), &seen, word_bytes);
  return status;
}

}  // namespace

std::size_t total_size(std::span<const Bytes> pieces) {
  std::size_t size = 0;
  for (const Bytes piece : pieces) size += piece.size();
  return size;
}

std::optional<std::span<std::byte>> locate(std::span<std::byte> region, std::uint64_t offset,
                                           std::size_t size) {
  if (offset > region.size() || size > region.size() - offset) return std::nullopt;
  return region.subspan(offset, size);
}

Status apply(std::span<std::byte> region, const Operation& operation) {
  require(operation.verb != Verb::send, "a send has no address to apply to");
  if (is_atomic(operation.verb)) return apply_atomic(region, operation);
  const bool reads = operation.verb == Verb::get;
  const auto range =
      locate(region, operation.offset, reads ? operation.into.size() : total_size(operation.gather));
  if (!range) return Status::out_of_range;
  if (reads) {
    get(*range, operation.into);
  } else {
    put(*range, operation.gather);
  }
  return Status::ok;
}

}  // namespace troth::net
