#include "catalog/copy.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/whole_file.hpp"
#include "catalog/deflate.hpp"
#include "catalog/reserve.hpp"

namespace troth::catalog {
namespace {

constexpr int format_version = 1;
constexpr std::size_t checksum_digits = 16;
constexpr std::size_t idle_growth = 4 << 10;
constexpr char deflated_mark = '\xc1';  // which begins no message

// Covers the version too, so that a flipped bit is never taken for another format.
std::string checksum(std::string_view bytes) {
  return fmt::format("{:016x}", XXH3_64bits(bytes.data(), bytes.size()));
}

std::string with_checksum(const std::string& covered) { return checksum(covered) + covered; }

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
  const std::string_view message = covered.substr(expected.size());
  if (message.starts_with(deflated_mark)) return decode(inflate(message.substr(1)));
  return json::from_msgpack(message, false);  // a Reserve may have added spaces
}

void CheckedFile::save(const json& contents) const {
  replace_whole_file(path_, with_checksum(heading(cluster_id_) + encode(contents)));
}

void CheckedFile::save(const json& contents, std::size_t growth) const {
  const std::string message = encode(contents);
  if (fits([&] { Reserve(path_, growth).replace(heading(cluster_id_) + message, with_checksum); })) return;
  const std::string deflated = deflated_mark + deflate(message);
  Reserve(path_, growth + message.size() - std::min(message.size(), deflated.size()))
      .replace(heading(cluster_id_) + deflated, with_checksum);
}

// A deletion waits for the writes before it, which may have been let in just before the disk filled.
std::size_t CopyFile::growth_of(const Copy& copy) const {
  const auto first = copy.table.records.lower_bound(erasable_);
  const bool has_erasable =
      !erasable_.empty() && first != copy.table.records.end() && first->first.starts_with(erasable_);
  return has_erasable ? max_transaction_bytes : idle_growth;
}

void CopyFile::make_room_for(const Copy& copy, const std::filesystem::path& donor) const {
  Reserve(path(), growth_of(copy)).adopt(donor, encode(copy).size());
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
  file_.save(contents, growth_of(copy));
  const Reserve for_spare(spare_.path(), growth_of(copy));
  if (is_lone(copy)) {
    spare_.save(contents, growth_of(copy));
  } else if (copy.layout.etcd) {
    for_spare.release();
  } else {
    for_spare.fill(std::filesystem::file_size(path()));  // the other holder may be forgotten
  }
}

void CopyFile::remove() const {
  if (std::filesystem::remove(path())) sync_name(path());
  for (const CheckedFile* file : {&file_, &spare_}) Reserve(file->path(), 0).release();
}

bool CopyFile::mend(const Copy& copy) const {
  const auto has_it = [&](const CheckedFile& file) {
    Reserve(file.path(), growth_of(copy)).refill();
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
