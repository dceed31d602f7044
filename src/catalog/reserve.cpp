#include "catalog/reserve.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/whole_file.hpp"

namespace troth::catalog {
namespace {

namespace fs = std::filesystem;

constexpr off_t database_growth = 4 << 20;
constexpr std::size_t spare_bytes = 1 << 10;  // so that a size which wavers gives back no block

// None if the file has another name, as in a backup of hard links, which must not change.
std::size_t room_in(const fs::path& file) {
  struct stat state {};
  const bool is_own = ::lstat(file.c_str(), &state) == 0 && S_ISREG(state.st_mode) && state.st_nlink == 1;
  return is_own ? static_cast<std::size_t>(state.st_size) : 0;
}

fs::path slot_name(const fs::path& file, const char* ending) {
  return file.parent_path() / ("reserve-" + file.filename().string() + "." + ending);
}

// The larger first.
std::array<fs::path, 2> slots_of(const fs::path& file) {
  std::array slots{slot_name(file, "0"), slot_name(file, "1")};
  if (room_in(slots[0]) < room_in(slots[1])) std::swap(slots[0], slots[1]);
  return slots;
}

bool allocate(const fs::path& slot, std::size_t bytes) {
  return ::posix_fallocate(OpenFile(slot, O_RDWR | O_CREAT).descriptor(), 0, static_cast<off_t>(bytes)) == 0;
}

// So that what was deleted does not stay on the disk.
void blank(const fs::path& slot) try {
  if (const std::size_t bytes = room_in(slot); bytes > 0)
    OpenFile(slot, O_WRONLY).write_all(std::string(bytes, '\0'));
} catch (const std::system_error&) {
  fs::remove(slot);
}

}  // namespace

bool fits(const std::function<void()>& write) try {
  write();
  return true;
} catch (const std::system_error& failure) {
  if (failure.code().value() != ENOSPC && failure.code().value() != EDQUOT) throw;
  return false;
}

bool Reserve::fill(std::size_t bytes) const try {
  fs::remove(slot_name(file_, "old"));  // which a crash may have left
  bool is_whole = true;
  for (const fs::path& slot : slots_of(file_)) {
    const std::size_t held = room_in(slot);
    if (held == 0) fs::remove(slot);
    if (held > bytes + growth_ + spare_bytes) fs::resize_file(slot, bytes + growth_);
    if (allocate(slot, bytes + growth_)) continue;
    is_whole = false;
    allocate(slot, bytes);
  }
  return is_whole;
} catch (const std::system_error&) {
  return false;
}

void Reserve::refill() const {
  std::error_code missing;
  const std::uintmax_t bytes = fs::file_size(file_, missing);
  fill(missing ? 0 : bytes);
}

void Reserve::release() const {
  for (const fs::path& slot : slots_of(file_)) fs::remove(slot);
}

// With room, a new file is better: whoever is reading the old one, as for a backup, gets all of it.
void Reserve::replace(const std::string& text, const Seal& seal) const {
  const std::string contents = seal(text);
  // Not the name that replace_whole_file() uses, which a service bars to earlier releases.
  const fs::path draft = file_.string() + ".draft.new";
  const auto write_anew = [&] {
    const OpenFile next(draft, O_WRONLY | O_CREAT | O_TRUNC);
    next.write_all(contents);
    next.sync();
    fs::rename(draft, file_);
    sync_name(file_);
  };
  if (fill(contents.size()) && fits(write_anew)) return;
  const std::array<fs::path, 2> slots = slots_of(file_);
  const std::size_t room = room_in(slots[0]);
  if (room < contents.size()) return write_anew();
  const auto write_over = [&] {
    sync_name(file_);  // or after a power loss the slot could be the file again
    const OpenFile slot(slots[0], O_WRONLY);
    slot.write_all(seal(text + std::string(room - contents.size(), ' ')));
    slot.sync();
  };
  fs::remove(draft);
  if (!fits(write_over)) {  // the file system copies on write
    release();
    return write_anew();
  }
  // Not all file systems can exchange two names.
  std::error_code no_old_file;
  fs::create_hard_link(file_, slot_name(file_, "old"), no_old_file);
  fs::rename(slots[0], file_);
  sync_name(file_);
  fs::rename(slot_name(file_, "old"), slots[0], no_old_file);
  blank(slots[0]);
}

void Reserve::adopt(const fs::path& donor, std::size_t bytes) const {
  const fs::path slot = slots_of(file_)[1];
  if (room_in(slot) >= bytes + growth_ || room_in(donor) < bytes + growth_) return;
  fs::rename(donor, slot);
  fs::resize_file(slot, bytes + growth_);
  blank(slot);
}

void reserve_for_database(const fs::path& data_dir) try {
  const fs::path database = data_dir / "member/snap/db";
  const off_t bytes = static_cast<off_t>(fs::file_size(database)) + database_growth;
  (void)::fallocate(OpenFile(database, O_WRONLY).descriptor(), FALLOC_FL_KEEP_SIZE, 0, bytes);
} catch (const std::system_error&) {
  return;  // etcd has yet to make it
}

}  // namespace troth::catalog
