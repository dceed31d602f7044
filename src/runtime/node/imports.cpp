#include "runtime/node/imports.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <map>
#include <span>
#include <string_view>

namespace troth::runtime {
namespace {

const void* file_defining(const char* name) {
  Dl_info found{};
  dladdr(dlsym(RTLD_DEFAULT, name), &found);
  return found.dli_fbase;
}

void overwrite(const dl_phdr_info& library, std::uintptr_t slot, void* replacement) {
  const auto page_bytes = static_cast<std::uintptr_t>(getpagesize());
  const std::uintptr_t page = slot / page_bytes * page_bytes;
  bool is_sealed = false;  // as the loader leaves the whole pages of this segment
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    const std::uintptr_t start = library.dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_GNU_RELRO)
      is_sealed = start < page + page_bytes && page + page_bytes <= start + segment.p_memsz;
  }
  if (mprotect(reinterpret_cast<void*>(page), page_bytes, PROT_READ | PROT_WRITE) != 0) return;
  *reinterpret_cast<void**>(slot) = replacement;
  if (is_sealed) mprotect(reinterpret_cast<void*>(page), page_bytes, PROT_READ);
}

void redirect_in(const dl_phdr_info& library, std::string_view name, void* replacement) {
  std::map<Elf64_Sxword, std::uintptr_t> entries;
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(library.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) entries[entry->d_tag] = entry->d_un.d_val;
  }
  // The loader has made these absolute, unless it could not write them.
  const auto address = [&](Elf64_Sxword tag) {
    return entries[tag] < library.dlpi_addr ? entries[tag] + library.dlpi_addr : entries[tag];
  };
  const auto* const symbols = reinterpret_cast<const Elf64_Sym*>(address(DT_SYMTAB));
  const auto* const names = reinterpret_cast<const char*>(address(DT_STRTAB));
  for (const auto& [table, bytes] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)}) {
    for (const Elf64_Rela& use : std::span(reinterpret_cast<const Elf64_Rela*>(address(table)),
                                           entries[bytes] / sizeof(Elf64_Rela))) {
      const auto kind = ELF64_R_TYPE(use.r_info);
      if (kind != R_X86_64_JUMP_SLOT && kind != R_X86_64_GLOB_DAT) continue;
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(use.r_info)];
      if (symbol.st_shndx == SHN_UNDEF && names + symbol.st_name == name)
        overwrite(library, library.dlpi_addr + use.r_offset, replacement);
    }
  }
}

}  // namespace

void redirect_imports(const char* name, void* replacement) {
  const void* const c_library = file_defining("gnu_get_libc_version");
  if (c_library == nullptr || file_defining(name) != c_library) return;
  std::pair wish(name, replacement);
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* given) {
        const auto& wanted = *static_cast<decltype(wish)*>(given);
        redirect_in(*library, wanted.first, wanted.second);
        return 0;
      },
      &wish);
}

}  // namespace troth::runtime
