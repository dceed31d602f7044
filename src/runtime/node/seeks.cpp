#include "runtime/node/seeks.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "runtime/node/replaced_calls.hpp"

namespace troth::runtime {
namespace {

struct SharedEnd {
  std::pair<dev_t, ino_t> file;  // the program may close it, and use the number again
  std::mutex lock{};
  bool is_shared = true;
};

std::map<int, SharedEnd>* shared_ends = nullptr;  // by descriptor
auto* const library_lseek = replaced<off_t(int, off_t, int)>("lseek");

off_t seek(int descriptor, off_t offset, int whence) {
  return library_lseek != nullptr ? library_lseek(descriptor, offset, whence)
                                  : syscall(SYS_lseek, descriptor, offset, whence);
}

// To ask for the place, or to go to the end, is what a log does too.
bool may_part(off_t offset, int whence) {
  return shared_ends != nullptr && (whence == SEEK_SET || offset != 0);
}

bool take_own_place(int descriptor) {
  const auto found = shared_ends->find(descriptor);
  if (found == shared_ends->end()) return true;
  SharedEnd& end = found->second;
  const std::lock_guard hold(end.lock);
  end.is_shared = end.is_shared && file_of(descriptor) == end.file && !open_again(descriptor);
  return !end.is_shared;
}

off_t seek_alone(int descriptor, off_t offset, int whence) {
  return !may_part(offset, whence) || take_own_place(descriptor) ? seek(descriptor, offset, whence) : -1;
}

}  // namespace

std::pair<dev_t, ino_t> file_of(int descriptor) {
  struct stat file {};
  fstat(descriptor, &file);
  return {file.st_dev, file.st_ino};
}

std::string path_of(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

bool open_again(int descriptor) {
  constexpr int lasting = O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECT | O_NOATIME;
  const int own = open(path_of(descriptor).c_str(), (fcntl(descriptor, F_GETFL) & lasting) | O_CLOEXEC);
  if (own < 0) return false;
  seek(own, seek(descriptor, 0, SEEK_CUR), SEEK_SET);
  dup3(own, descriptor, (fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0);
  close(own);
  return true;
}

void open_again_at_first_seek(const std::vector<int>& descriptors) {
  shared_ends = new std::map<int, SharedEnd>;
  for (const int descriptor : descriptors) (*shared_ends)[descriptor].file = file_of(descriptor);
}

bool prepare_to_seek(std::FILE* stream, off_t offset, int whence) {
  if (!may_part(offset, whence) || !shared_ends->contains(fileno(stream))) return true;
  return std::fflush(stream) == 0 && take_own_place(fileno(stream));
}

off_t own_lseek(int descriptor, off_t offset, int whence) TROTH_REPLACES("lseek");
off_t own_lseek(int descriptor, off_t offset, int whence) { return seek_alone(descriptor, offset, whence); }

off_t own_lseek64(int descriptor, off_t offset, int whence) TROTH_REPLACES("lseek64");
off_t own_lseek64(int descriptor, off_t offset, int whence) { return seek_alone(descriptor, offset, whence); }

// The rest lead to wrapped_calls.cpp.
int own_fseek(std::FILE* stream, long offset, int whence) TROTH_REPLACES("fseek");
int own_fseek(std::FILE* stream, long offset, int whence) { return fseeko64(stream, offset, whence); }

int own_fseeko(std::FILE* stream, off_t offset, int whence) TROTH_REPLACES("fseeko");
int own_fseeko(std::FILE* stream, off_t offset, int whence) { return fseeko64(stream, offset, whence); }

int own_fsetpos(std::FILE* stream, const fpos64_t* position) TROTH_REPLACES("fsetpos");
int own_fsetpos(std::FILE* stream, const fpos64_t* position) { return fsetpos64(stream, position); }

void own_rewind(std::FILE* stream) TROTH_REPLACES("rewind");
void own_rewind(std::FILE* stream) {
  fseeko64(stream, 0, SEEK_SET);
  std::clearerr(stream);
}

}  // namespace troth::runtime
