#include "runtime/guest/decoy_byte.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>

#include "runtime/guest/imports.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

struct Decoy {
  std::pair<dev_t, ino_t> file;
  std::vector<int> descriptors;
  bool is_whole;
};

std::atomic<const Decoy*> latest_decoy = nullptr;  // never destroyed, since tasks may outlast main()
decltype(&pread) library_pread = nullptr;
decltype(&mmap) library_mmap = nullptr;
long (*library_ftell)(std::FILE*) = nullptr;
int (*library_fgetpos)(std::FILE*, std::fpos_t*) = nullptr;

bool is_hollow(int descriptor) { return is_decoy(descriptor) && !latest_decoy.load()->is_whole; }

// A read at the end leaves the mark all the same.
ssize_t guarded_pread(int descriptor, void* room, std::size_t bytes, off_t offset) {
  const bool meets_zeros = offset < hollow_decoy_bytes && is_hollow(descriptor);
  return library_pread(descriptor, room, bytes, meets_zeros ? hollow_decoy_bytes : offset);
}

void* guarded_mmap(void* address, std::size_t bytes, int access, int kind, int descriptor,
                   off_t offset) noexcept {
  if ((kind & MAP_ANONYMOUS) != 0 || !is_hollow(descriptor))
    return library_mmap(address, bytes, access, kind, descriptor, offset);
  char unused = 0;
  library_pread(descriptor, &unused, 1, hollow_decoy_bytes);
  errno = ENODEV;  // as for a pipe
  return MAP_FAILED;
}

long guarded_ftell(std::FILE* stream) {
  return unless_in_decoy(descriptor_of(stream), library_ftell(stream));
}

int guarded_fgetpos(std::FILE* stream, std::fpos_t* place) {
  return library_fgetpos(stream, place) != 0 || unless_in_decoy(descriptor_of(stream), place->__pos) < 0 ? -1
                                                                                                         : 0;
}

}  // namespace

void guard_decoy(int decoy, const std::vector<int>& descriptors, bool is_whole) {
  latest_decoy = new Decoy{file_of(decoy), descriptors, is_whole};
  if (is_whole) return;
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "pread" || name == "pread64") return in_place_of(library_pread, function, guarded_pread);
    if (name == "ftell" || name == "ftello" || name == "ftello64")
      return in_place_of(library_ftell, function, guarded_ftell);
    if (name == "fgetpos" || name == "fgetpos64")
      return in_place_of(library_fgetpos, function, guarded_fgetpos);
    return name == "mmap" || name == "mmap64" ? in_place_of(library_mmap, function, guarded_mmap) : nullptr;
  });
}

bool is_decoy(int descriptor) {
  const Decoy* const decoy = latest_decoy.load();
  return decoy != nullptr && std::ranges::count(decoy->descriptors, descriptor) != 0 &&
         file_of(descriptor) == decoy->file;
}

off_t unless_in_decoy(int descriptor, off_t place) {
  const Decoy* const decoy = latest_decoy.load();
  if (place != past_the_end || decoy == nullptr || file_of(descriptor) != decoy->file) return place;
  errno = ESPIPE;
  return -1;
}

void pass_byte_of_decoy(int descriptor) {
  if (is_hollow(descriptor)) syscall(SYS_lseek, descriptor, hollow_decoy_bytes, SEEK_SET);
}

}  // namespace troth::runtime
