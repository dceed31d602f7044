#include "catalog/copy.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/whole_file.hpp"
#include "catalog/reserve.hpp"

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

bool is_lone(const Copy& copy) { return copy.layout.holders.size() == 1; }

std::optional<Copy> copy_in(const CheckedFile& file) {
  const std::optional<json> contents = file.load();
  return contents ? std::optional(contents->get<Copy>()) : std::nullopt;
}

std::optional<Copy> readable_copy_in(const CheckedFile& file) {
  try {
    return copy_in(file);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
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

std::optional<Copy> CopyFile::load() const {
  std::optional<Copy> spare = readable_copy_in(spare_);
  std::optional<Copy> copy = spare ? readable_copy_in(file_) : copy_in(file_);
  return copy && (!spare || copy->table.version >= spare->table.version ||
                  copy->layout.era > spare->layout.era)
             ? std::move(copy)
             : std::move(spare);
}

void CopyFile::save(const Copy& copy) const {
  const json contents = copy;
  // A spare must never stand in for a copy of a later era.
  if (!is_lone(copy) && std::filesystem::remove(spare_.path())) sync_name(path());
  replace_with_reserve(path(), [&] {
    file_.save(contents);
    if (is_lone(copy)) spare_.save(contents);
  });
}

bool CopyFile::mend(const Copy& copy) const {
  const auto has_it = [&](const CheckedFile& file) {
    const std::optional<Copy> stored = readable_copy_in(file);
    return stored && stored->seat == copy.seat && stored->table.version >= copy.table.version;
  };
  if (has_it(file_) && (!is_lone(copy) || has_it(spare_))) return false;
  make_durable_folder(path().parent_path());
  save(copy);
  return true;
}

bool CopyFile::exists() const {
  return std::filesystem::exists(path()) || std::filesystem::exists(spare_.path());
}

}  // namespace troth::catalog
