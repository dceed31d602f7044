#include "runtime/guest/other_readers.hpp"

#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <ext/stdio_filebuf.h>
#include <iostream>
#include <mutex>

#include "runtime/guest/replaced_calls.hpp"
#include "runtime/guest/seeks.hpp"

// The C library's other ways to these, which a program that is wholly static has too.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" ssize_t __read(int descriptor, void* bytes, std::size_t count);
extern "C" [[noreturn]] void __chk_fail();
extern "C" int _IO_fclose(std::FILE* stream);
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace troth::runtime {
namespace {

auto* const library_read = replaced<ssize_t(int, void*, std::size_t)>("read");
auto* const library_fclose = replaced<int(std::FILE*)>("fclose");

constinit std::atomic<bool> is_watching = false;
constinit std::mutex noting;
constinit std::optional<std::pair<dev_t, ino_t>> taken_from;
constinit thread_local bool is_in_cin = false;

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

// As the library's own buffer, but its reads can be told from another's.
class CinBuffer : public __gnu_cxx::stdio_filebuf<char> {
 public:
  CinBuffer() : stdio_filebuf(stdin, std::ios::in) {}

 private:
  struct Scope {
    const bool was_in_cin = std::exchange(is_in_cin, true);
    ~Scope() { is_in_cin = was_in_cin; }
  };

  int_type underflow() override {
    const Scope scope;
    return stdio_filebuf::underflow();
  }
  std::streamsize xsgetn(char* bytes, std::streamsize count) override {
    const Scope scope;
    return stdio_filebuf::xsgetn(bytes, count);
  }
};

}  // namespace

void watch_for_other_readers() { is_watching = true; }

void excuse_reads_of_cin() {
  if (is_watching) std::cin.rdbuf(new CinBuffer);
}

std::optional<std::pair<dev_t, ino_t>> stop_watching_readers() {
  is_watching = false;
  const std::lock_guard hold(noting);
  return taken_from;
}

ssize_t own_read(int descriptor, void* bytes, std::size_t count) TROTH_REPLACES("read");
ssize_t own_read(int descriptor, void* bytes, std::size_t count) {
  // Whoever reads a byte at a time keeps no buffer.
  if (is_watching.load(std::memory_order_relaxed) && count > 1 && !is_in_cin) note_reader_of(descriptor);
  return (library_read != nullptr ? library_read : __read)(descriptor, bytes, count);
}

// What _FORTIFY_SOURCE makes of it.
ssize_t own_checked_read(int descriptor, void* bytes, std::size_t count, std::size_t room)
    TROTH_REPLACES("__read_chk");
ssize_t own_checked_read(int descriptor, void* bytes, std::size_t count, std::size_t room) {
  if (count > room) __chk_fail();
  return own_read(descriptor, bytes, count);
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
