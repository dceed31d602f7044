#include "runtime/guest/imports.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace troth::runtime {
namespace {

class LoadedFile {
 public:
  explicit LoadedFile(const dl_phdr_info& file)
      : base_(file.dlpi_addr), segments_(file.dlpi_phdr, file.dlpi_phnum), path_(file.dlpi_name) {}

  [[nodiscard]] std::uintptr_t base() const { return base_; }

  // Before version 2.34 it was several files.
  [[nodiscard]] bool is_c_library() const {
    const std::string_view name = path_.substr(path_.rfind('/') + 1);
    return name.starts_with("libc.so") || name.starts_with("libdl.so") || name.starts_with("librt.so");
  }

  // The last chain of the hash table ends with the last symbol.
  [[nodiscard]] std::span<Elf64_Sym> symbols() const {
    if (number(DT_GNU_HASH) == 0) return {};
    const auto* const header = table<const std::uint32_t>(DT_GNU_HASH);
    const std::span buckets(header + 4 + 2 * std::size_t{header[2]}, header[0]);
    const std::uint32_t* const chains = buckets.data() + buckets.size();
    std::uint32_t last = std::ranges::max(buckets);
    if (last == 0) return {};
    while ((chains[last - header[1]] & 1) == 0) ++last;
    return {table<Elf64_Sym>(DT_SYMTAB), last + 1};
  }

  [[nodiscard]] std::string_view name_of(const Elf64_Sym& symbol) const {
    return table<const char>(DT_STRTAB) + symbol.st_name;
  }

  // Calls visit(name, word) for each word that the loader sets to a symbol's address.
  void each_import(const auto& visit) const {
    for (const auto& [uses, bytes] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)}) {
      for (const Elf64_Rela& use : std::span(table<Elf64_Rela>(uses), number(bytes) / sizeof(Elf64_Rela))) {
        const auto kind = ELF64_R_TYPE(use.r_info);
        if (kind != R_X86_64_JUMP_SLOT && kind != R_X86_64_GLOB_DAT && kind != R_X86_64_64) continue;
        if (use.r_offset % alignof(std::uintptr_t) != 0) continue;
        visit(name_of(table<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(use.r_info)]),
              *reinterpret_cast<std::uintptr_t*>(base_ + use.r_offset));
      }
    }
  }

  void overwrite(std::uintptr_t& word, std::uintptr_t value) const {
    const auto page_bytes = static_cast<std::uintptr_t>(getpagesize());
    const auto address = reinterpret_cast<std::uintptr_t>(&word);
    const std::uintptr_t page = address / page_bytes * page_bytes;
    int access = PROT_READ;
    bool is_sealed = false;  // as the loader leaves the whole pages of this segment
    for (const Elf64_Phdr& segment : segments_) {
      const std::uintptr_t start = base_ + segment.p_vaddr;
      if (segment.p_type == PT_GNU_RELRO)
        is_sealed = start < page + page_bytes && page + page_bytes <= start + segment.p_memsz;
      if (segment.p_type != PT_LOAD || address - start >= segment.p_memsz) continue;
      access |=
          ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) | ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
    if (mprotect(reinterpret_cast<void*>(page), page_bytes, access | PROT_WRITE) != 0) return;
    word = value;
    mprotect(reinterpret_cast<void*>(page), page_bytes, is_sealed ? PROT_READ : access);
  }

 private:
  [[nodiscard]] std::uintptr_t number(Elf64_Sxword tag) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type != PT_DYNAMIC) continue;
      const auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + segment.p_vaddr);
      for (; entry->d_tag != DT_NULL; ++entry) {
        if (entry->d_tag == tag) return entry->d_un.d_val;
      }
    }
    return 0;
  }

  // The loader has made these absolute, unless it could not write them.
  template <class Item>
  [[nodiscard]] Item* table(Elf64_Sxword tag) const {
    const std::uintptr_t address = number(tag);
    return reinterpret_cast<Item*>(address < base_ ? address + base_ : address);
  }

  std::uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
  std::string_view path_;
};

template <class Visit>
void each_file(Visit visit) {
  dl_iterate_phdr(
      [](dl_phdr_info* file, std::size_t, void* given) {
        (*static_cast<Visit*>(given))(LoadedFile(*file));
        return 0;
      },
      &visit);
}

struct Change {
  std::string_view name;
  std::uintptr_t from = 0;
  std::uintptr_t to = 0;
};

}  // namespace

bool is_imported(std::string_view prefix) {
  bool is_found = false;
  each_file([&](const LoadedFile& file) {
    file.each_import([&](std::string_view name, std::uintptr_t&) { is_found |= name.starts_with(prefix); });
  });
  return is_found;
}

// The program comes first. A static one may have opened the shared C library too, as for iconv().
bool is_wholly_static() {
  const auto look = [](dl_phdr_info* file, std::size_t, void*) {
    const std::span segments(file->dlpi_phdr, file->dlpi_phnum);
    return std::ranges::count(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type) == 0 ? 1 : -1;
  };
  return dl_iterate_phdr(look, nullptr) == 1;
}

void overwrite_function(void* function, void* replacement) {
  std::array<std::uint8_t, 5> jump{0xe9};
  const std::uintptr_t end = reinterpret_cast<std::uintptr_t>(function) + jump.size();
  const auto distance = static_cast<std::uint32_t>(reinterpret_cast<std::uintptr_t>(replacement) - end);
  std::memcpy(&jump[1], &distance, sizeof distance);
  const std::uintptr_t page = reinterpret_cast<std::uintptr_t>(function) / getpagesize() * getpagesize();
  if (mprotect(reinterpret_cast<void*>(page), end - page, PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return;
  std::memcpy(function, jump.data(), jump.size());
  mprotect(reinterpret_cast<void*>(page), end - page, PROT_READ | PROT_EXEC);
}

void redirect_calls(void* (*choose)(std::string_view, void*)) {
  std::vector<Change> changes;
  // Whatever is bound from now on finds the replacement in the C library's own table.
  each_file([&](const LoadedFile& file) {
    for (Elf64_Sym& symbol : file.is_c_library() ? file.symbols() : std::span<Elf64_Sym>()) {
      if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) continue;
      const std::uintptr_t from = file.base() + symbol.st_value;
      const auto to =
          reinterpret_cast<std::uintptr_t>(choose(file.name_of(symbol), reinterpret_cast<void*>(from)));
      if (to == 0) continue;
      changes.push_back({file.name_of(symbol), from, to});
      file.overwrite(symbol.st_value, to - file.base());
    }
  });
  each_file([&](const LoadedFile& file) {
    file.each_import([&](std::string_view name, std::uintptr_t& word) {
      for (const Change& change : changes) {
        if (word == change.from && name == change.name) file.overwrite(word, change.to);
      }
    });
  });
}

}  // namespace troth::runtime
