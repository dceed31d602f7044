#include "runtime/guest/file_watch.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>

#include "launch/file_notes.hpp"
#include "runtime/guest/file_calls.hpp"
#include "runtime/guest/file_notebook.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

using launch::FileNote;

// Nothing sees a write through a descriptor, so each checkpoint looks at the files that could have had one.
class WritableFiles {
 public:
  void note_changes() {
    std::ifstream notes(file_of_notes());
    notes.seekg(static_cast<std::streamoff>(known_bytes_));
    known_bytes_ += launch::each_file_note(std::string(std::istreambuf_iterator<char>(notes), {}),
                                           [this](const FileNote& note, std::string_view path) {
                                             if (note.kind == FileNote::Kind::writable)
                                               unchanged_.emplace(path, note);
                                           });
    std::erase_if(unchanged_, [](const auto& each) {
      struct stat file {};
      if (syscall(SYS_stat, each.first.c_str(), &file) != 0 || file.st_ino != each.second.inode) return true;
      if (launch::nanoseconds_of(file.st_mtim) == each.second.modified_at) return false;
      note_change(AT_FDCWD, each.first.c_str());
      return true;
    });
  }

 private:
  std::size_t known_bytes_ = 0;
  std::map<std::string, FileNote> unchanged_;
};

WritableFiles* writable_files = nullptr;  // never destroyed, since the job's threads may outlast main()

// The C library's other calls, such as fopen(), go through these.
void watch_static_calls() {
  const auto watch = [](std::string_view name, auto* function, long system_call) {
    watch_static_call(name, reinterpret_cast<void*>(function), system_call);
  };
  watch("open", open, SYS_open);
  watch("openat", openat, SYS_openat);
  watch("creat", creat, SYS_creat);
  watch("stat", stat, SYS_stat);
  watch("lstat", lstat, SYS_lstat);
  watch("fstatat", fstatat, SYS_newfstatat);
  watch("access", access, SYS_access);
  watch("chdir", chdir, SYS_chdir);
  watch("mkdir", mkdir, SYS_mkdir);
  watch("truncate", truncate, SYS_truncate);
  watch("link", link, SYS_link);
  watch("symlink", symlink, SYS_symlink);
  watch("unlink", unlink, SYS_unlink);
  watch("unlinkat", unlinkat, SYS_unlinkat);
  watch("rename", rename, SYS_rename);
  watch("renameat", renameat, SYS_renameat);
}

// A script may have set LD_PRELOAD to something else.
bool is_watch_preloaded() {
  const auto* const watches = static_cast<const bool*>(dlsym(RTLD_DEFAULT, "troth_watches_files"));
  return watches != nullptr && *watches;
}

}  // namespace

void begin_file_watch() {
  if (!open_file_notebook(environ)) return;
  writable_files = new WritableFiles;
  if (is_wholly_static()) return watch_static_calls();
  if (is_watch_preloaded()) return;
  // Libraries' constructors have run already.
  for (const int descriptor : open_descriptors()) {
    std::error_code ignored;
    if (descriptor > STDERR_FILENO && (fcntl(descriptor, F_GETFL) & (O_WRONLY | O_PATH)) == 0)
      note_opened_for_reading(AT_FDCWD, std::filesystem::read_symlink(path_of(descriptor), ignored).c_str(),
                              descriptor);
  }
  watch_file_calls();
}

void complete_file_notes() {
  if (writable_files == nullptr) return;
  writable_files->note_changes();
  make_file_notes_last();
}

}  // namespace troth::runtime
