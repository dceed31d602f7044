// The calls of a prologue, while it runs. See prologue_files.hpp.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "runtime/driver/prologue_files.hpp"

namespace troth::runtime {

struct PrologueJournal {
  // A file that the prologue has opened for writing.
  struct Written {
    int descriptor;  // in the driver, the program's; elsewhere on a cluster, one for the stand-in
    std::pair<dev_t, ino_t> file;
    std::size_t number;  // in the driver, its place in `made`
    FileCall call{};     // elsewhere
    bool appends = false;
  };

  Refuse refuse = nullptr;           // null in the driver
  std::filesystem::path own_folder;  // "" except on a cluster

  std::mutex mutex;            // guards the rest
  std::vector<FileCall> made;  // elsewhere than in the driver, only those that it did not make
  std::size_t copied_bytes = 0;
  std::map<std::pair<std::string, std::string>, std::deque<FileCall>> to_repeat;
  std::vector<Written> written;
  // The paths and files of those that have been opened, by their descriptors.
  std::map<int, std::pair<std::string, std::pair<dev_t, ino_t>>> folders;

  // Null outside the prologue. It is never destroyed, since another thread may be using it.
  static inline constinit std::atomic<PrologueJournal*> current{nullptr};
};

// One call of the program's. The calls that are made on its behalf are not watched.
class WatchedCall {
 public:
  WatchedCall(const char* function, const char* path);
  ~WatchedCall();
  WatchedCall(const WatchedCall&) = delete;
  WatchedCall& operator=(const WatchedCall&) = delete;

  // Null unless it is watched.
  [[nodiscard]] PrologueJournal* journal() const { return journal_; }
  // The driver's, in a process that repeats it.
  [[nodiscard]] std::optional<FileCall> earlier() const;
  // For any other. `describe` fills in the record of a call that has succeeded, under the journal's lock.
  void note(bool has_succeeded, const std::function<void(FileCall&)>& describe = {}) const;
  // The full path, whose folder it makes, if that lies in the job's own folder. Otherwise "".
  [[nodiscard]] std::string own_path(int folder, const char* path) const;

 private:
  const char* function_;
  const char* path_;
  PrologueJournal* journal_ = nullptr;
};

// Returns 0, or sets errno and returns -1.
int outcome_of(const FileCall& call);

[[noreturn]] void refuse_file(const PrologueJournal& journal, const std::string& path, std::string_view why);
// For a process that has repeated the prologue.
void require_same_reads(PrologueJournal& journal);

}  // namespace troth::runtime
