#include "runtime/guest/startup_pages.hpp"

#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "memory/range.hpp"

namespace troth::runtime {
namespace {

// A debugger's breakpoint or an unpacker leaves pages that the file could not give back.
bool is_as_in_its_file(int page_map, memory::Range pages) {
  constexpr std::uint64_t present_or_swapped = std::uint64_t{3} << 62;
  constexpr std::uint64_t of_a_file = std::uint64_t{1} << 61;
  std::vector<std::uint64_t> entries(pages.size() / memory::page_bytes);
  const std::size_t bytes = std::span(entries).size_bytes();
  const std::uintptr_t first = reinterpret_cast<std::uintptr_t>(pages.data()) / memory::page_bytes;
  const ssize_t got = pread(page_map, entries.data(), bytes, static_cast<off_t>(first * sizeof entries[0]));
  return got == static_cast<ssize_t>(bytes) && std::ranges::all_of(entries, [](std::uint64_t entry) {
           return (entry & present_or_swapped) == 0 || (entry & of_a_file) != 0;
         });
}

int shed_constant_segments(dl_phdr_info* file, std::size_t /*size*/, void* page_map) {
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const memory::Range pages = memory::aligned_part(
        {reinterpret_cast<std::byte*>(file->dlpi_addr + segment.p_vaddr), segment.p_filesz},
        memory::page_bytes);
    if (is_as_in_its_file(*static_cast<int*>(page_map), pages))
      madvise(pages.data(), pages.size(), MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void shed_startup_pages() {
  int page_map = open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
  if (page_map < 0) return;
  dl_iterate_phdr(shed_constant_segments, &page_map);
  close(page_map);
}

}  // namespace troth::runtime
