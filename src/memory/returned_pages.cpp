#include "memory/returned_pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace troth::memory {
namespace {

// The bits of pages `first` up to `end`, which one word holds.
std::uint64_t bits_of(std::size_t first, std::size_t end) {
  return ~std::uint64_t{0} >> (64 - (end - first)) << first % 64;
}

}  // namespace

// Each kind of mapping takes one of the two.
void return_pages(Range pages) {
  if (madvise(pages.data(), pages.size(), MADV_REMOVE) != 0)
    madvise(pages.data(), pages.size(), MADV_DONTNEED);
}

ReturnedPages::ReturnedPages(std::byte* base, std::byte* map)
    : origin_(base - reinterpret_cast<std::uintptr_t>(base) % page_bytes),
      map_(reinterpret_cast<std::uint64_t*>(map)) {}

Range ReturnedPages::give_up(Range unused, std::size_t wanted_bytes) {
  const Range pages = aligned_part(unused, page_bytes);
  if (pages.empty()) return {};
  const std::size_t first = page_of(pages.data());
  std::size_t reached = first + pages.size() / page_bytes;
  std::size_t given = 0;
  while (reached > first && given < wanted_bytes) {
    const std::size_t next = std::max(first, (reached - 1) / 64 * 64);
    const std::uint64_t bits = bits_of(next, reached);
    given += std::popcount(bits & ~map_[next / 64]) * page_bytes;
    map_[next / 64] |= bits;
    reached = next;
  }
  bytes_.store(bytes() + given, std::memory_order_relaxed);
  return given != 0 ? pages.subspan((reached - first) * page_bytes) : Range();
}

void ReturnedPages::reuse(Range range) {
  const std::size_t end = page_of(&range.back()) + 1;
  std::size_t reused = 0;
  for (std::size_t page = page_of(range.data()); page < end;) {
    const std::size_t next = std::min(end, page / 64 * 64 + 64);
    const std::uint64_t bits = bits_of(page, next);
    reused += std::popcount(bits & map_[page / 64]) * page_bytes;
    map_[page / 64] &= ~bits;
    page = next;
  }
  bytes_.store(bytes() - reused, std::memory_order_relaxed);
}

}  // namespace troth::memory
