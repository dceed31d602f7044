#include "catalog/reserve.hpp"

#include <fcntl.h>

#include <algorithm>
#include <memory>

#include "base/whole_file.hpp"

namespace troth::catalog {
namespace {

constexpr off_t reserve_step = 4 << 10;
constexpr off_t records_growth = 32 << 10;
constexpr off_t database_growth = 4 << 20;

// In steps, since a request that does not fit may get nothing.
void fill_reserve(const std::filesystem::path& reserve, const std::filesystem::path& file) try {
  const OpenFile room(reserve, O_RDWR | O_CREAT);
  const auto needed = static_cast<off_t>(std::filesystem::file_size(file));
  const auto held = static_cast<off_t>(std::filesystem::file_size(reserve));
  const off_t wanted = needed + records_growth;
  if (held > wanted + reserve_step) std::filesystem::resize_file(reserve, wanted);
  off_t bytes = std::max(needed, held + reserve_step);
  while (bytes <= wanted && ::posix_fallocate(room.descriptor(), 0, bytes) == 0) bytes += reserve_step;
} catch (const std::system_error&) {
  return;  // the write itself has succeeded
}

}  // namespace

void replace_with_reserve(const std::filesystem::path& file, const std::function<void()>& replace) {
  const std::filesystem::path reserve = file.parent_path() / "reserve";
  const std::shared_ptr<void> ending(nullptr, [&](void*) { fill_reserve(reserve, file); });
  try {
    replace();
  } catch (const std::system_error& failure) {
    const int cause = failure.code().value();
    if ((cause != ENOSPC && cause != EDQUOT) || !std::filesystem::remove(reserve)) throw;
    replace();
  }
}

void reserve_for_database(const std::filesystem::path& data_dir) try {
  const std::filesystem::path database = data_dir / "member/snap/db";
  const off_t bytes = static_cast<off_t>(std::filesystem::file_size(database)) + database_growth;
  (void)::fallocate(OpenFile(database, O_WRONLY).descriptor(), FALLOC_FL_KEEP_SIZE, 0, bytes);
} catch (const std::system_error&) {
  return;  // etcd has yet to make it
}

}  // namespace troth::catalog
