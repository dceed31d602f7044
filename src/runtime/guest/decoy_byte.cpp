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

struct HollowDecoy {
  std::pair<dev_t, ino_t> file;
  std::vector<int> descriptors;
};

std::atomic<const HollowDecoy*> hollow_decoy = nullptr;  // never destroyed, since tasks may outlast main()
decltype(&pread) library_pread = nullptr;
decltype(&mmap) library_mmap = nullptr;
long (*library_ftell)(std::FILE*) = nullptr;

bool is_hollow(int descriptor) {
  const HollowDecoy* const decoy = hollow_decoy.load();
  return decoy != nullptr && std::ranges::count(decoy->descriptors, descriptor) != 0 &&
         file_of(descriptor) == decoy->file;
}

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
  return asks_place_in_decoy(stream->_fileno, 0, SEEK_CUR) ? -1 : library_ftell(stream);
}

}  // namespace

void hide_byte_of_decoy(int decoy, const std::vector<int>& descriptors) {
  hollow_decoy = new HollowDecoy{file_of(decoy), descriptors};
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "pread" || name == "pread64") return in_place_of(library_pread, function, guarded_pread);
    if (name == "ftell" || name == "ftello" || name == "ftello64")
      return in_place_of(library_ftell, function, guarded_ftell);
    return name == "mmap" || name == "mmap64" ? in_place_of(library_mmap, function, guarded_mmap) : nullptr;
  });
}

bool asks_place_in_decoy(int descriptor, off_t offset, int whence) {
  if (offset != 0 || whence != SEEK_CUR || !is_hollow(descriptor)) return false;
  errno = ESPIPE;
  return true;
}

bool pass_byte_of_decoy(int descriptor) {
  return is_hollow(descriptor) && syscall(SYS_lseek, descriptor, hollow_decoy_bytes, SEEK_SET) > 0;
}

}  // namespace troth::runtime
