#include "catalog/checked_value.hpp"

#include <fmt/format.h>
#include <xxhash.h>

namespace troth::catalog {
namespace {

// It is at both ends, so that damage to one does not make the value look bare.
constexpr std::string_view mark = "\x01troth\x01";
constexpr std::size_t value_checksum_digits = 16;

}  // namespace

std::uint64_t checksum_of(const std::string& key, const std::string& value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

std::string add_checksum(const std::string& key, const std::string& value) {
  return fmt::format("{0}{1}{2:016x}{0}", mark, value, checksum_of(key, value));
}

std::optional<std::string> strip_checksum(const std::string& key, std::string stored, bool may_be_bare) {
  if (may_be_bare && !stored.starts_with(mark) && !stored.ends_with(mark)) return stored;
  constexpr std::size_t added = 2 * mark.size() + value_checksum_digits;
  if (stored.size() < added) return std::nullopt;
  std::string value = stored.substr(mark.size(), stored.size() - added);
  if (add_checksum(key, value) != stored) return std::nullopt;
  return value;
}

}  // namespace troth::catalog
