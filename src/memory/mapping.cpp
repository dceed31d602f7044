#include <sys/mman.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "memory/heap.hpp"

namespace troth::memory {
namespace {

// Huge pages fault faster and spare the TLB, but would make each of thousands of idle heaps cost 2 MiB.
constexpr std::size_t small_page_bytes = 4 << 20;

}  // namespace

Mapping::Mapping(std::size_t bytes, bool shared) {
  const int flags = MAP_ANONYMOUS | MAP_NORESERVE | (shared ? MAP_SHARED : MAP_PRIVATE);
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (start == MAP_FAILED) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(),
                            "cannot reserve " + std::to_string(bytes) + " bytes of address space");
  }
  bytes_ = {static_cast<std::byte*>(start), bytes};
  // These are advice: the mapping works whether or not the kernel takes it.
  madvise(start, bytes, MADV_DONTDUMP);
  madvise(start, bytes, MADV_NOHUGEPAGE);
  if (bytes > small_page_bytes) madvise(&bytes_[small_page_bytes], bytes - small_page_bytes, MADV_HUGEPAGE);
}

Mapping::~Mapping() {
  unpoison(bytes_.data(), bytes_.size());  // the next owner of these addresses starts clean
  munmap(bytes_.data(), bytes_.size());
}

}  // namespace troth::memory
