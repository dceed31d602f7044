#include "runtime/store/scratch_disk.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/container/static_vector.hpp>
#include <mutex>

#include "base/limits.hpp"
#include "base/spin_lock.hpp"
#include "runtime/store/local_disk.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_scratch_files = std::size_t{1} << 16;
// A file's size is not known when it is begun. This much holds a batch and the largest value.
constexpr std::uint64_t least_reused_gap = std::uint64_t{3} << 30;

}  // namespace

struct ScratchDisk::Range {
  [[nodiscard]] std::uint64_t end() const { return round_up(begin + bytes, memory::page_bytes); }

  std::size_t name;  // a hash; the records' checksums catch two that are equal
  std::uint64_t begin;
  std::uint64_t bytes;
};

struct ScratchDisk::Table {
  auto find(const std::string& name) {
    return std::ranges::find(ranges, std::hash<std::string>()(name), &Range::name);
  }

  SpinLock lock;
  boost::container::static_vector<Range, most_scratch_files> ranges;  // in order
};

ScratchDisk::ScratchDisk(const std::filesystem::path& folder, std::uint64_t spare_bytes)
    : folder_(folder),
      spare_bytes_(spare_bytes),
      is_in_memory_(lies_in_memory(folder)),
      mapping_(sizeof(Table), true),
      table_(*new(mapping_.bytes().data()) Table) {
  std::string path = folder / "troth-XXXXXX";
  descriptor_ = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ >= 0) unlink(path.c_str());
}

ScratchDisk::~ScratchDisk() {
  if (descriptor_ >= 0) close(descriptor_);
}

ScratchDisk::Range ScratchDisk::range_of(const std::string& name) const {
  const std::lock_guard hold(table_.lock);
  const auto found = table_.find(name);
  return found != table_.ranges.end() ? *found : Range{};
}

void ScratchDisk::append(const std::string& name, Bytes bytes) {
  const auto refuse = [&](int cause) {
    throw std::system_error(cause, std::generic_category(), "cannot write to " + folder_.string());
  };
  rlimit largest_file{};  // to write past it is a signal, and not an error
  getrlimit(RLIMIT_FSIZE, &largest_file);
  std::unique_lock hold(table_.lock);
  auto& ranges = table_.ranges;
  auto own = table_.find(name);
  if (own == ranges.end()) {
    std::uint64_t begin = 0;
    for (own = ranges.begin(); own != ranges.end() && own->begin - begin < least_reused_gap; ++own)
      begin = own->end();
    own = ranges.insert(own, {std::hash<std::string>()(name), begin, 0});
  }
  std::uint64_t offset = own->begin + own->bytes;
  if (offset + bytes.size() > (own + 1 != ranges.end() ? own[1].begin : largest_file.rlim_cur)) refuse(EFBIG);
  own->bytes += bytes.size();
  hold.unlock();
  while (!bytes.empty()) {
    const ssize_t count = pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno != EINTR) refuse(errno);
    offset += std::max<ssize_t>(count, 0);
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
}

std::size_t ScratchDisk::read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) {
  const Range range = range_of(name);
  const std::size_t size = std::min<std::uint64_t>(into.size(), range.bytes - std::min(range.bytes, offset));
  return read_at(descriptor_, range.begin + offset, into.first(size), folder_);
}

void ScratchDisk::expect_read(const std::string& name, std::uint64_t offset, std::size_t bytes) noexcept {
  posix_fadvise(descriptor_, static_cast<off_t>(range_of(name).begin + offset), static_cast<off_t>(bytes),
                POSIX_FADV_WILLNEED);
}

void ScratchDisk::link(const std::string& /*name*/, const std::string& /*new_name*/) {
  throw std::logic_error("a direct run takes no checkpoints");
}

// The hole comes first, since the range may be used again at once.
void ScratchDisk::remove(const std::string& name) {
  const Range range = range_of(name);
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.begin),
            static_cast<off_t>(range.end() - range.begin));
  const std::lock_guard hold(table_.lock);
  if (const auto found = table_.find(name); found != table_.ranges.end()) table_.ranges.erase(found);
}

std::uint64_t ScratchDisk::room() const {
  return descriptor_ >= 0 ? LocalDisk(folder_, spare_bytes_).room() : 0;
}

}  // namespace troth::runtime
