#include "runtime/driver/prologue_opens.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <ratio>
#include <set>
#include <sstream>

#include "base/whole_file.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

namespace fs = std::filesystem;
using Source = FileCall::Source;
using Written = PrologueJournal::Written;

// Of all files together. With the rest of the record, they must fit in an input that each machine copies.
constexpr std::size_t most_copied_bytes = std::size_t{32} << 20;
constexpr int flags_of_new_files = O_TRUNC | O_EXCL | O_NOFOLLOW | O_DIRECT;
constexpr mode_t usual_mode = 0666;
constexpr const char* stand_in_name = "troth-prologue";

// A file's size and time, or the names in a folder.
std::string stamp_of(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return "";
  if (!S_ISDIR(status.st_mode))
    return fmt::format("{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  std::uint64_t sum = 0;
  std::error_code unread;
  for (fs::directory_iterator each(path, unread), end; each != end; each.increment(unread)) {
    const std::string name = each->path().filename();
    sum += XXH3_64bits(name.data(), name.size());
  }
  return std::to_string(sum);
}

std::string full_path_of(int descriptor) {
  std::error_code unnamed;
  return fs::read_symlink(path_of(descriptor), unnamed);
}

// 0 if there is no such file.
std::uint64_t inode_at(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

// 0 if there is no such file.
std::int64_t time_of_change(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec
                                          : 0;
}

bool take_copy(FileCall& call, PrologueJournal& journal, int descriptor, off_t size) {
  if (journal.copied_bytes + size > most_copied_bytes) return false;
  std::string bytes(size, '\0');
  if (pread(descriptor, bytes.data(), bytes.size(), 0) != size) return false;
  journal.copied_bytes += bytes.size();
  call.bytes = std::move(bytes);
  return true;
}

void describe_open(FileCall& call, PrologueJournal& journal, int descriptor, int flags) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || (flags & O_PATH) != 0 || (flags & O_TMPFILE) == O_TMPFILE) return;
  const int mode = flags & O_ACCMODE;
  call.full_path = full_path_of(descriptor);
  call.inode = status.st_ino;
  if (S_ISREG(status.st_mode) && (mode == O_WRONLY || take_copy(call, journal, descriptor, status.st_size))) {
    call.source = mode == O_RDONLY ? Source::copy : Source::written;
    if (mode != O_RDONLY && journal.refuse == nullptr)
      journal.written.push_back({descriptor, file_of(descriptor), journal.made.size()});
  } else if (S_ISREG(status.st_mode) || (flags & O_DIRECTORY) != 0) {
    call.source = S_ISREG(status.st_mode) ? Source::in_place : Source::folder;
    call.stamp = stamp_of(path_of(descriptor));
  } else if (mode != O_WRONLY && (S_ISFIFO(status.st_mode) || isatty(descriptor) != 0)) {
    call.source = Source::none;
  }
}

// Takes `descriptor`, and returns it or -1.
int filled(int descriptor, const std::string& bytes) {
  if (descriptor < 0 || write(descriptor, bytes.data(), bytes.size()) == std::ssize(bytes)) return descriptor;
  close(descriptor);
  return -1;
}

int open_folder_again(const FileCall& call, const OpenAs& open) {
  if (const int real = open(call.full_path.c_str(), flags_of_new_files); real >= 0) return real;
  std::error_code unset;
  std::string empty = fs::temp_directory_path(unset) / "troth-prologue-XXXXXX";
  if (mkdtemp(empty.data()) == nullptr) return -1;
  const int opened = open(empty.c_str(), flags_of_new_files);
  rmdir(empty.c_str());
  return opened;
}

// Tasks may read it by its name.
int open_in_own_folder(const FileCall& call, const std::string& path, int flags, const OpenAs& open) {
  const int seeds = (flags & O_ACCMODE) == O_RDWR ? O_TRUNC : 0;
  close(filled(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | seeds, usual_mode), call.bytes));
  return open(path.c_str(), O_EXCL | O_DIRECT);
}

int open_stand_in(PrologueJournal& journal, const FileCall& call, int flags, const OpenAs& open) {
  const int copy = filled(memfd_create(stand_in_name, MFD_CLOEXEC), call.bytes);
  const int opened = copy >= 0 ? open(path_of(copy).c_str(), flags_of_new_files) : -1;
  const bool is_written = call.source == Source::written && !call.full_path.empty();
  const bool is_kept = is_written && !journal.own_folder.empty();
  const std::lock_guard hold(journal.mutex);
  if (is_written)
    journal.written.push_back({is_kept ? copy : -1, file_of(copy), 0, call, (flags & O_APPEND) != 0});
  if (!is_kept) close(copy);
  return opened;
}

int open_again(const WatchedCall& watch, const FileCall& call, int folder, int flags, bool repeats_listing,
               const OpenAs& open) {
  PrologueJournal& journal = *watch.journal();
  if (call.source == Source::none)
    refuse_file(journal, call.path, "only one process can read a pipe or a terminal");
  if (call.source == Source::in_place || (call.source == Source::folder && !repeats_listing)) {
    if (stamp_of(call.full_path) == call.stamp) return open(call.full_path.c_str(), flags_of_new_files);
    refuse_file(
        journal, call.path,
        fmt::format("a process that runs tasks does not find {} as it was then (it cannot be sent, as "
                    "files of up to {} MiB in all are)",
                    call.full_path, most_copied_bytes >> 20));
  }
  const std::string own = call.source == Source::written ? watch.own_path(folder, call.path.c_str()) : "";
  const int opened = call.source == Source::folder ? open_folder_again(call, open)
                     : own.empty()                 ? open_stand_in(journal, call, flags, open)
                                                   : open_in_own_folder(call, own, flags, open);
  if (opened < 0) refuse_file(journal, call.path, "a process that runs tasks cannot make its copy");
  return opened;
}

// The driver's file may be on a disk that this machine does not share, and tasks may read it by its name. The
// driver's own, and whatever main() has put in its place, is never older than the prologue left it.
void give_machine_its_copy(const Written& file, bool is_open) {
  const std::string& path = file.call.full_path;
  const std::string bytes = read_whole_file(path_of(file.descriptor));
  const bool is_changed = bytes != file.call.bytes || bytes.empty();
  const bool is_absent = inode_at(path) == 0;
  const bool is_stale =
      !is_absent && inode_at(path) != file.call.inode && time_of_change(path) < file.call.changed_at;
  if (!(is_absent && (is_changed || is_open)) && !(is_stale && is_changed && !file.appends)) return;
  std::string draft = path + ".XXXXXX";
  const int copy = filled(mkostemp(draft.data(), O_CLOEXEC), bytes);
  if (copy >= 0 && close(copy) == 0) {
    [[maybe_unused]] const int outcome = (is_absent ? link : rename)(draft.c_str(), path.c_str());
  }
  unlink(draft.c_str());
}

void take_mappings(const PrologueJournal& journal, const Written& file) {
  std::ifstream maps("/proc/self/maps");
  std::vector<std::string> lines;
  for (std::string line; std::getline(maps, line);) {
    if (line.find(stand_in_name) != std::string::npos) lines.push_back(line);
  }
  for (const std::string& line : lines) {
    std::istringstream fields(line);
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
    char dash = 0;
    std::string rights;
    off_t offset = 0;
    std::string device;
    ino_t inode = 0;
    fields >> std::hex >> begin >> dash >> end >> rights >> offset >> device >> std::dec >> inode;
    if (inode != file.file.second || rights != "rw-s") continue;
    const int real = ::open(file.call.full_path.c_str(), O_RDWR | O_CLOEXEC);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (real < 0 || mmap(reinterpret_cast<void*>(begin), end - begin, PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_FIXED, real, offset) == MAP_FAILED)
      refuse_file(journal, file.call.path, "a process that runs tasks cannot map it");
    close(real);
  }
}

}  // namespace

int open_as_driver(int folder, const char* path, int flags, bool repeats_listing, const OpenAs& open) {
  const WatchedCall watch("open", path);
  const std::optional<FileCall> call = watch.earlier();
  if (call && outcome_of(*call) != 0) return -1;
  const int opened = call && call->source != Source::own
                         ? open_again(watch, *call, folder, flags, repeats_listing, open)
                         : open(path, 0);
  PrologueJournal* const journal = watch.journal();
  if (journal == nullptr) return opened;
  if (!call) watch.note(opened >= 0, [&](FileCall& made) { describe_open(made, *journal, opened, flags); });
  const std::lock_guard hold(journal->mutex);
  if (opened >= 0 && (flags & O_DIRECTORY) != 0) journal->folders[opened] = {path, file_of(opened)};
  return opened;
}

void locate_written_files(PrologueJournal& journal) {
  for (const Written& file : journal.written) {
    FileCall& call = journal.made.at(file.number);
    if (file_of(file.descriptor) == file.file) call.full_path = full_path_of(file.descriptor);
    if (inode_at(call.full_path) != call.inode) call.full_path.clear();
    call.changed_at = time_of_change(call.full_path);
  }
}

void take_written_files(PrologueJournal& journal) {
  if (journal.written.empty()) return;
  (void)std::fflush(nullptr);
  std::multimap<std::pair<dev_t, ino_t>, int> descriptors;
  for (const int each : open_descriptors()) descriptors.emplace(file_of(each), each);
  std::set<std::string> copied;
  for (auto file = journal.written.rbegin(); file != journal.written.rend(); ++file) {
    const std::string& path = file->call.full_path;
    if (file->descriptor >= 0) {
      if (copied.insert(path).second) give_machine_its_copy(*file, descriptors.count(file->file) > 1);
      close(file->descriptor);
    } else if (inode_at(path) != file->call.inode) {
      continue;  // main() has removed it since, and so no longer shares it
    }
    for (auto [each, end] = descriptors.equal_range(file->file); each != end; ++each) {
      const int descriptor = each->second;
      if (descriptor == file->descriptor) continue;
      int real = ::open(path.c_str(), (fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_APPEND)) | O_CLOEXEC);
      // A write must not seem to succeed.
      if (real < 0) real = ::open(path_of(descriptor).c_str(), O_RDONLY | O_CLOEXEC);
      lseek(real, lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
      copy_over(real, descriptor);
      close(real);
    }
    if (!file->appends) take_mappings(journal, *file);
  }
}

}  // namespace troth::runtime
