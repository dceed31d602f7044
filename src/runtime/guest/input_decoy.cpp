#include "runtime/guest/input_decoy.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "base/whole_file.hpp"
#include "runtime/guest/decoy_byte.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

constexpr unsigned memory_devices = 1;
constexpr off_t most_copied_bytes = 64 << 10;

int checked(int outcome) {
  if (outcome < 0) throw std::system_error(errno, std::generic_category(), "cannot keep the standard input");
  return outcome;
}

int mode_of(int descriptor) { return fcntl(descriptor, F_GETFL) & O_ACCMODE; }

std::vector<int> readers_of_input() {
  std::vector<int> readers{STDIN_FILENO};
  struct stat input {};
  checked(fstat(STDIN_FILENO, &input));
  // A second descriptor for such as /dev/null or /dev/urandom takes nothing from the first.
  if (S_ISCHR(input.st_mode) && major(input.st_rdev) == memory_devices) return readers;
  const auto file = file_of(STDIN_FILENO);
  for (const int descriptor : open_descriptors()) {
    if (descriptor <= STDERR_FILENO || file_of(descriptor) != file) continue;
    if (mode_of(descriptor) != O_WRONLY) readers.push_back(descriptor);
  }
  return readers;
}

// As for a program that a task has started.
bool is_anothers_decoy() {
  std::error_code ignored;
  return std::filesystem::read_symlink(path_of(STDIN_FILENO), ignored)
      .native()
      .starts_with("/memfd:standard input");
}

// As a copy of a terminal's descriptor may be.
bool may_be_for_printing(int descriptor) {
  const auto file = file_of(descriptor);
  return descriptor != STDIN_FILENO && mode_of(descriptor) == O_RDWR &&
         (mode_of(STDIN_FILENO) != O_RDWR || file == file_of(STDOUT_FILENO) ||
          file == file_of(STDERR_FILENO));
}

}  // namespace

int make_file_in_memory() { return checked(memfd_create("standard input", MFD_CLOEXEC | MFD_ALLOW_SEALING)); }

InputDecoy::InputDecoy() {
  std::vector<int> readers = readers_of_input();
  std::vector<int> printers;
  std::ranges::copy_if(readers, std::back_inserter(printers), may_be_for_printing);
  std::erase_if(readers, may_be_for_printing);
  struct stat input {};
  checked(fstat(STDIN_FILENO, &input));
  is_whole_ = S_ISREG(input.st_mode) ? !is_anothers_decoy() && copy_whole()
                                     : input.st_rdev == makedev(memory_devices, 3);
  if (!is_whole_) stand_for_stream();
  lseek(decoy_, is_whole_ ? 0 : past_the_end, SEEK_SET);
  guard_decoy(decoy_, readers, is_whole_);
  const std::array<timespec, 2> never{};
  checked(futimens(decoy_, never.data()));
  for (const int reader : readers) {
    replaced_.push_back({reader, checked(fcntl(reader, F_DUPFD_CLOEXEC, 0))});
    // A log takes number 0 if main() has closed the standard input.
    if (mode_of(reader) != O_WRONLY) copy_over(decoy_, reader);
  }
  for (const int printer : printers) allow_only_writes(printer);
}

bool InputDecoy::copy_whole() const {
  if (mode_of(STDIN_FILENO) == O_WRONLY) return true;
  std::string bytes(most_copied_bytes + 1, '\0');
  bytes.resize(checked(static_cast<int>(pread(STDIN_FILENO, bytes.data(), bytes.size(), 0))));
  if (std::ssize(bytes) > most_copied_bytes) return false;
  write_all(decoy_, bytes, "a copy of the standard input");
  return true;
}

// It must have a size, or a program that asks for that would read nothing, and so leave no mark.
void InputDecoy::stand_for_stream() {
  checked(ftruncate(decoy_, hollow_decoy_bytes));
  // Only a description that open() has made can have a lease, which holds up any later open().
  has_lease_ = open_again(decoy_) && fcntl(decoy_, F_SETLEASE, F_WRLCK) == 0;
  fcntl(decoy_, F_SETOWN, 0);  // so that nobody gets SIGIO for that
}

void InputDecoy::move_to(off_t place) const {
  if (is_whole_) lseek(decoy_, std::max<off_t>(place, 0), SEEK_SET);
}

void InputDecoy::allow_only_writes(int descriptor) {
  const std::string path = path_of(descriptor);
  const int writer = isatty(descriptor) != 0 ? open(path.c_str(), O_WRONLY | O_NOCTTY | O_CLOEXEC) : -1;
  if (writer < 0) {
    has_left_reader_ = true;
    return;
  }
  printers_.push_back({descriptor, checked(fcntl(descriptor, F_DUPFD_CLOEXEC, 0))});
  copy_over(writer, descriptor);
  close(writer);
}

void InputDecoy::withdraw() const {
  for (const auto [descriptor, kept] : replaced_) {
    if (file_of(descriptor) == file_of(decoy_)) copy_over(kept, descriptor);
    close(kept);
  }
  for (const auto [descriptor, kept] : printers_) {
    if (file_of(descriptor) == file_of(kept)) copy_over(kept, descriptor);
    close(kept);
  }
  give_up_lease();
  close(decoy_);
}

std::vector<int> InputDecoy::descriptors() const {
  std::vector<int> found;
  for (const Replaced& each : replaced_) {
    if (mode_of(each.kept) != O_WRONLY) found.push_back(each.descriptor);
  }
  return found;
}

void InputDecoy::give_up_lease() const {
  if (has_lease_ && ftruncate(decoy_, 0) == 0) fcntl(decoy_, F_SETLEASE, F_UNLCK);
}

bool InputDecoy::was_read() const {
  if (has_lease_ && fcntl(decoy_, F_GETLEASE) != F_WRLCK) {
    give_up_lease();  // a child that waits in open() would outlast the job
    return true;
  }
  struct stat file {};
  if (fstat(decoy_, &file) != 0) return false;
  // A seek in a hollow one tells of a size that the input does not have.
  return file.st_atime != 0 || (!is_whole_ && syscall(SYS_lseek, decoy_, off_t{0}, SEEK_CUR) != past_the_end);
}

bool InputDecoy::finds_read_under_way() const {
  constexpr std::array<long, 4> reads{SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg};
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    long call = 0;
    int descriptor = 0;
    if (std::ifstream(thread.path() / "syscall") >> call >> std::hex >> descriptor &&
        std::ranges::count(reads, call) != 0 &&
        std::ranges::count(replaced_, descriptor, &Replaced::descriptor) != 0)
      return true;
  }
  return false;
}

}  // namespace troth::runtime
