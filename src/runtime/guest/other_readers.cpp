#include "runtime/guest/other_readers.hpp"

#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <fstream>
#include <mutex>

#include "runtime/guest/replaced_calls.hpp"
#include "runtime/guest/seeks.hpp"

// The C library's other ways to these, which a program that is wholly static has too.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" ssize_t __read(int descriptor, void* bytes, std::size_t count);
extern "C" int _IO_fclose(std::FILE* stream);
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace troth::runtime {
namespace {

auto* const library_read = replaced<ssize_t(int, void*, std::size_t)>("read");
auto* const library_fclose = replaced<int(std::FILE*)>("fclose");

constinit std::atomic<bool> is_watching = false;
constinit std::mutex noting;
constinit std::optional<std::pair<dev_t, ino_t>> taken_from;
// The C++ library reads all its files from one place in its code.
constinit std::atomic<const void*> reader_of_cin = nullptr;
constinit thread_local bool learns_reader = false;

void note_reader_of(int descriptor) {
  constexpr unsigned memory_devices = 1;  // such as /dev/null, of which one reader takes nothing from another
  const int before = errno;
  struct stat input {};
  if (fstat(STDIN_FILENO, &input) == 0 && file_of(descriptor) == std::pair(input.st_dev, input.st_ino) &&
      !(S_ISCHR(input.st_mode) && major(input.st_rdev) == memory_devices)) {
    const std::lock_guard hold(noting);
    taken_from = {input.st_dev, input.st_ino};
  }
  errno = before;
}

}  // namespace

void watch_for_other_readers() { is_watching = true; }

void excuse_reads_of_cin() {
  if (!is_watching) return;
  std::ifstream nothing("/dev/null");
  learns_reader = true;
  nothing.peek();
  learns_reader = false;
}

std::optional<std::pair<dev_t, ino_t>> stop_watching_readers() {
  is_watching = false;
  const std::lock_guard hold(noting);
  return taken_from;
}

ssize_t own_read(int descriptor, void* bytes, std::size_t count) TROTH_REPLACES("read");
[[gnu::noinline]] ssize_t own_read(int descriptor, void* bytes, std::size_t count) {
  // Whoever reads a byte at a time keeps no buffer.
  if (is_watching.load(std::memory_order_relaxed) && count > 1) {
    const void* const caller = __builtin_return_address(0);
    if (learns_reader) {
      reader_of_cin = caller;
    } else if (descriptor != STDIN_FILENO || caller != reader_of_cin) {
      note_reader_of(descriptor);
    }
  }
  return (library_read != nullptr ? library_read : __read)(descriptor, bytes, count);
}

// The C library's streams do not read through read(). One that is still open fails the job by itself.
int own_fclose(std::FILE* stream) TROTH_REPLACES("fclose");
int own_fclose(std::FILE* stream) {
  if (is_watching.load(std::memory_order_relaxed) && stream != stdin && __freadable(stream) != 0 &&
      __fbufsize(stream) > 1)
    note_reader_of(stream->_fileno);
  return (library_fclose != nullptr ? library_fclose : _IO_fclose)(stream);
}

}  // namespace troth::runtime
