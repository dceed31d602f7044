#include <sys/mman.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "memory/heap.hpp"

namespace troth::memory {
namespace {

// Huge pages fault faster and spare the TLB, but would make each of thousands of idle heaps cost 2 MiB.
constexpr std::size_t small_page_bytes = 4 << 20;

void* map(void* at, std::size_t bytes, int flags, int file = -1) {
  return mmap(at, bytes, PROT_READ | PROT_WRITE, (file < 0 ? MAP_ANONYMOUS : 0) | MAP_NORESERVE | flags, file,
              0);
}

// Shared memory can have huge pages only if it starts where one does.
void* map_shared(std::size_t bytes, int file) {
  if (bytes < huge_page_bytes) return map(nullptr, bytes, MAP_SHARED, file);
  void* const reserved = map(nullptr, bytes + huge_page_bytes, MAP_PRIVATE);
  if (reserved == MAP_FAILED) return reserved;
  const Range room(static_cast<std::byte*>(reserved), bytes + huge_page_bytes);
  std::byte* const start = aligned_part(room, huge_page_bytes).data();
  std::byte* const end = start + (bytes + page_bytes - 1) / page_bytes * page_bytes;
  if (map(start, bytes, MAP_SHARED | MAP_FIXED, file) == MAP_FAILED) {
    munmap(room.data(), room.size());
    return MAP_FAILED;
  }
  if (start != room.data()) munmap(room.data(), start - room.data());
  if (end < std::to_address(room.end())) munmap(end, std::to_address(room.end()) - end);
  return start;
}

// Lets the next owner of these addresses start clean. unpoison() would write a byte for every eight, used or
// not, so the sanitizer's own pages are dropped instead, and only the two ends are written.
void forget_poison([[maybe_unused]] Range range) {
#ifdef TROTH_ADDRESS_SANITIZER
  std::size_t scale = 0;
  std::size_t offset = 0;
  __asan_get_shadow_mapping(&scale, &offset);
  const Range inner = aligned_part(range, page_bytes << scale);
  if (inner.empty()) return unpoison(range.data(), range.size());
  const std::uintptr_t shadow = (reinterpret_cast<std::uintptr_t>(inner.data()) >> scale) + offset;
  madvise(reinterpret_cast<void*>(shadow), inner.size() >> scale, MADV_DONTNEED);
  unpoison(range.data(), inner.data() - range.data());
  unpoison(std::to_address(inner.end()), std::to_address(range.end()) - std::to_address(inner.end()));
#endif
}

}  // namespace

Mapping::Mapping(std::size_t bytes, bool shared, int file) {
  void* const start = shared ? map_shared(bytes, file) : map(nullptr, bytes, MAP_PRIVATE);
  if (start == MAP_FAILED) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(),
                            "cannot reserve " + std::to_string(bytes) + " bytes of address space");
  }
  bytes_ = {static_cast<std::byte*>(start), bytes};
  // These are advice: the mapping works whether or not the kernel takes it.
  madvise(start, bytes, MADV_DONTDUMP);
  if (!shared) madvise(start, bytes, MADV_NOHUGEPAGE);
  if (bytes > small_page_bytes) madvise(&bytes_[small_page_bytes], bytes - small_page_bytes, MADV_HUGEPAGE);
}

Mapping::~Mapping() {
  forget_poison(bytes_);
  munmap(bytes_.data(), bytes_.size());
}

}  // namespace troth::memory
