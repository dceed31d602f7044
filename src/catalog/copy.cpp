#include "catalog/copy.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/whole_file.hpp"

namespace troth::catalog {
namespace {

constexpr int format_version = 1;
constexpr std::size_t checksum_digits = 16;

// Covers the version too, so that a flipped bit is never taken for another format.
std::string checksum(std::string_view bytes) {
  return fmt::format("{:016x}", XXH3_64bits(bytes.data(), bytes.size()));
}

std::string heading(const std::string& cluster_id) {
  return fmt::format(" troth-catalog {} {}\n", format_version, cluster_id);
}

}  // namespace

std::optional<json> CheckedFile::load() const {
  if (!std::filesystem::exists(path_)) return std::nullopt;
  const std::string bytes = read_whole_file(path_);
  if (bytes.size() < checksum_digits) return std::nullopt;
  const std::string_view covered = std::string_view(bytes).substr(checksum_digits);
  if (!bytes.starts_with(checksum(covered))) return std::nullopt;
  const std::string expected = heading(cluster_id_);
  if (!covered.starts_with(expected)) {
    throw std::runtime_error(
        fmt::format("{} belongs to another cluster, or to another version of Troth", path_.string()));
  }
  return json::from_msgpack(covered.substr(expected.size()));
}

void CheckedFile::save(const json& contents) const {
  const std::string covered = heading(cluster_id_) + encode(contents);
  replace_whole_file(path_, checksum(covered) + covered);
}

}  // namespace troth::catalog
