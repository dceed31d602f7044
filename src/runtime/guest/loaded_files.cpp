#include "runtime/guest/loaded_files.hpp"

#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <system_error>
#include <vector>

#include "runtime/store/local_disk.hpp"

namespace troth::runtime {
namespace {

using Segment = ElfW(Phdr);

std::span<const Segment> segments_of(const dl_phdr_info& loaded) {
  return {loaded.dlpi_phdr, loaded.dlpi_phnum};
}

Bytes in_memory(const dl_phdr_info& loaded, const Segment& segment) {
  return {reinterpret_cast<const std::byte*>(loaded.dlpi_addr + segment.p_vaddr), segment.p_filesz};
}

// The notes that hold it, or nothing.
Bytes build_id_of(const dl_phdr_info& loaded) {
  const Bytes mark = std::as_bytes(std::span("\3\0\0\0GNU"));
  for (const Segment& segment : segments_of(loaded)) {
    if (segment.p_type == PT_NOTE && !std::ranges::search(in_memory(loaded, segment), mark).empty())
      return in_memory(loaded, segment);
  }
  return {};
}

// The kernel's name for it survives a change of folder, and ends in " (deleted)" once it has been replaced.
std::string path_of(const dl_phdr_info& loaded) {
  if (*loaded.dlpi_name == 0) return "/proc/self/exe";
  const auto first = std::ranges::find(segments_of(loaded), ElfW(Word){PT_LOAD}, &Segment::p_type);
  const std::uintptr_t address = loaded.dlpi_addr + first->p_vaddr;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (address < std::strtoull(&line[line.find('-') + 1], nullptr, 16))
      return line.substr(std::min(line.find('/'), line.size()));
  }
  return "";
}

bool is_loaded_from(const dl_phdr_info& loaded, Bytes file) {
  const auto has = [&](std::size_t offset, Bytes bytes) {
    return offset + bytes.size() <= file.size() &&
           std::ranges::equal(bytes, file.subspan(offset, bytes.size()));
  };
  const auto agrees = [&](const Segment& each) {
    if (each.p_type == PT_NOTE) return has(each.p_offset, in_memory(loaded, each));
    return each.p_type != PT_LOAD || each.p_offset + each.p_filesz <= file.size();
  };
  return file.size() >= sizeof(ElfW(Ehdr)) &&
         has(reinterpret_cast<const ElfW(Ehdr)*>(file.data())->e_phoff, std::as_bytes(segments_of(loaded))) &&
         std::ranges::all_of(segments_of(loaded), agrees);
}

std::uint64_t hash_bytes(Bytes bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t hash_segments(const dl_phdr_info& loaded, const std::shared_ptr<const Bytes>& file) {
  const Bytes build_id = build_id_of(loaded);
  std::uint64_t hash = hash_bytes(build_id);
  for (const Segment& segment : segments_of(loaded)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0) continue;
    // With no file, the data are as the loader and the library have left them. Unless a build id stands for
    // them they count even so, and such a copy then equals no other.
    if ((segment.p_flags & PF_W) != 0 && file == nullptr && !build_id.empty()) continue;
    const Bytes bytes =
        file != nullptr ? file->subspan(segment.p_offset, segment.p_filesz) : in_memory(loaded, segment);
    // `strip` changes the file's header, and nothing that runs.
    hash = hash_bytes(bytes.subspan(segment.p_offset == 0 ? std::min(bytes.size(), sizeof(ElfW(Ehdr))) : 0),
                      hash);
  }
  return hash;
}

using Load = std::tuple<std::uintptr_t, std::string, std::uint64_t>;

Load load_of(const dl_phdr_info& loaded) {
  return {loaded.dlpi_addr, loaded.dlpi_name, hash_bytes(build_id_of(loaded))};
}

struct KnownHashes {
  std::mutex lock;  // taken after the loader's
  std::map<Load, std::uint64_t> hashes;
};

// It is never destroyed, since libraries are also closed as the process exits.
KnownHashes& known_hashes() {
  static auto* const known = new KnownHashes;
  return *known;
}

}  // namespace

std::shared_ptr<const Bytes> file_of(const dl_phdr_info& loaded) {
  try {
    const auto file = map_file(path_of(loaded), Pages::on_demand);
    return is_loaded_from(loaded, *file) ? file : nullptr;
  } catch (const std::system_error&) {
    return nullptr;
  }
}

std::uint64_t hash_of_library(const dl_phdr_info& loaded) {
  KnownHashes& known = known_hashes();
  const std::lock_guard hold(known.lock);
  const auto [place, is_new] = known.hashes.try_emplace(load_of(loaded));
  if (is_new) place->second = hash_segments(loaded, file_of(loaded));
  return place->second;
}

std::optional<std::uint64_t> hash_of_library_file(const std::string& path) try {
  const auto file = map_file(path, Pages::on_demand);
  const auto has = [&](std::size_t offset, std::size_t bytes) {
    return offset <= file->size() && bytes <= file->size() - offset;
  };
  const auto* const header = reinterpret_cast<const ElfW(Ehdr)*>(file->data());
  if (!has(0, sizeof *header) || !has(header->e_phoff, header->e_phnum * sizeof(Segment))) return 0;
  std::vector<Segment> segments(header->e_phnum);
  std::ranges::copy(file->subspan(header->e_phoff, segments.size() * sizeof(Segment)),
                    reinterpret_cast<std::byte*>(segments.data()));
  for (Segment& segment : segments) {
    if (!has(segment.p_offset, segment.p_filesz)) return 0;
    segment.p_vaddr = segment.p_offset;
  }
  return hash_segments({.dlpi_addr = reinterpret_cast<std::uintptr_t>(file->data()),
                        .dlpi_phdr = segments.data(),
                        .dlpi_phnum = header->e_phnum},
                       file);
} catch (const std::system_error&) {
  return std::nullopt;
}

void forget_closed_libraries() {
  std::set<Load> open;
  dl_iterate_phdr(
      [](dl_phdr_info* loaded, std::size_t, void* found) {
        static_cast<std::set<Load>*>(found)->insert(load_of(*loaded));
        return 0;
      },
      &open);
  KnownHashes& known = known_hashes();
  const std::lock_guard hold(known.lock);
  std::erase_if(known.hashes, [&](const auto& each) { return !open.contains(each.first); });
}

}  // namespace troth::runtime
