#include "runtime/driver/spilled_log.hpp"

#include <sys/resource.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>

#include "base/whole_file.hpp"
#include "troth/error.hpp"

namespace troth::runtime {
namespace {

// For the program's own files.
constexpr std::uint64_t spare_bytes = std::uint64_t{64} << 20;

}  // namespace

SpilledLog::~SpilledLog() { close(file_); }

void SpilledLog::append(std::uint64_t first, std::uint64_t end, Bytes bytes) {
  const auto fail = [this](int cause) {
    throw std::system_error(cause, std::generic_category(), "cannot write to " + folder_);
  };
  if (std::string name = folder_ + "/troth-log-XXXXXX"; file_ < 0) {
    file_ = mkostemp(name.data(), O_CLOEXEC);
    if (file_ < 0) fail(errno);
    unlink(name.c_str());
  }
  const std::uint64_t offset = places_.empty() ? 0 : places_.back().offset + places_.back().size;
  if (struct statvfs disk{};
      fstatvfs(file_, &disk) == 0 && disk.f_bavail * disk.f_frsize < bytes.size() + spare_bytes)
    fail(ENOSPC);
  if (rlimit most{}; getrlimit(RLIMIT_FSIZE, &most) == 0 && offset + bytes.size() > most.rlim_cur)
    fail(EFBIG);
  if (lseek(file_, static_cast<off_t>(offset), SEEK_SET) < 0) fail(errno);
  write_all(file_, {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, folder_);
  places_.push_back({first, end, offset, bytes.size(), XXH3_64bits(bytes.data(), bytes.size())});
}

SpilledLog::Stretch SpilledLog::read(std::uint64_t position) const {
  const Place& place = *std::ranges::upper_bound(places_, position, {}, &Place::end);
  std::vector<std::byte> bytes(place.size);
  for (std::size_t at = 0; at < bytes.size();) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(file_, &bytes[at], bytes.size() - at, static_cast<off_t>(place.offset + at)));
    if (count <= 0) break;
    at += count;
  }
  if (XXH3_64bits(bytes.data(), bytes.size()) != place.hash)
    throw error("the driver's log of its calls cannot be read back from " + folder_);
  return {place.first, place.end, std::move(bytes)};
}

void SpilledLog::forget_before(std::uint64_t position) {
  if (places_.empty() || places_.front().end > position) return;
  while (!places_.empty() && places_.front().end <= position) places_.pop_front();
  if (places_.empty()) return void(close(std::exchange(file_, -1)));
  fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(places_.front().offset));
}

}  // namespace troth::runtime
