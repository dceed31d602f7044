#include "runtime/driver/prologue_journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "runtime/guest/seeks.hpp"
#include "runtime/task/process_domain.hpp"

namespace troth::runtime {
namespace {

namespace fs = std::filesystem;

thread_local bool is_inside_call = false;

// Each machine has its own of these.
bool describes_machine(std::string_view path) {
  const auto is_below = [path](std::initializer_list<std::string_view> folders) {
    return std::ranges::any_of(folders, [path](std::string_view each) { return path.starts_with(each); });
  };
  return is_below({"/proc/", "/sys/", "/dev/"}) &&
         !is_below({"/proc/self/fd/", "/dev/fd/", "/dev/shm/", "/dev/tty"});
}

bool has_found_something(const FileCall& call) {
  if (call.error != 0) return false;
  if (call.function == "open")
    return call.source != FileCall::Source::own &&
           (call.source != FileCall::Source::written || !call.bytes.empty());
  return call.function == "readdir" || call.function == "access" || call.function.ends_with("stat");
}

}  // namespace

WatchedCall::WatchedCall(const char* function, const char* path) : function_(function), path_(path) {
  auto& current = PrologueJournal::current;
  if (current.load(std::memory_order_relaxed) == nullptr || is_inside_call || path == nullptr) return;
  // A program may choose between a driver and troth::run.
  if (ProcessDomain::get() != nullptr) current.store(nullptr);
  if (!describes_machine(path)) journal_ = current.load();
  is_inside_call = journal_ != nullptr;
}

WatchedCall::~WatchedCall() {
  if (journal_ != nullptr) is_inside_call = false;
}

std::optional<FileCall> WatchedCall::earlier() const {
  if (journal_ == nullptr) return std::nullopt;
  const std::lock_guard hold(journal_->mutex);
  const auto found = journal_->to_repeat.find({function_, path_});
  if (found == journal_->to_repeat.end() || found->second.empty()) return std::nullopt;
  FileCall call = std::move(found->second.front());
  found->second.pop_front();
  return call;
}

void WatchedCall::note(bool has_succeeded, const std::function<void(FileCall&)>& describe) const {
  if (journal_ == nullptr) return;
  const int cause = errno;
  FileCall call{function_, path_, has_succeeded ? 0 : cause};
  const std::lock_guard hold(journal_->mutex);
  if (has_succeeded && describe) describe(call);
  journal_->made.push_back(std::move(call));
  errno = cause;
}

std::string WatchedCall::own_path(int folder, const char* path) const {
  if (journal_->own_folder.empty()) return "";
  std::error_code unseen;
  fs::path full =
      fs::weakly_canonical(fs::path(folder == AT_FDCWD ? "/proc/self/cwd" : path_of(folder)) / path, unseen);
  if (!full.native().starts_with(journal_->own_folder.native() + '/')) return "";
  fs::create_directories((full.has_filename() ? full : full.parent_path()).parent_path(), unseen);
  return full;
}

int outcome_of(const FileCall& call) {
  if (call.error != 0) errno = call.error;
  return call.error != 0 ? -1 : 0;
}

void refuse_file(const PrologueJournal& journal, const std::string& path, std::string_view why) {
  journal.refuse(
      fmt::format("the program opens '{}' before it makes its driver, and {}; open it later, and pass what "
                  "tasks need as arguments",
                  path, why));
  std::abort();
}

// It may have found the same under another name, as that of a temporary file.
void require_same_reads(PrologueJournal& journal) {
  std::erase_if(journal.made, std::not_fn(has_found_something));
  for (const auto& [key, calls] : journal.to_repeat) {
    for (const FileCall& call : calls) {
      if (!has_found_something(call)) continue;
      const auto same = std::ranges::find_if(journal.made, [&](const FileCall& own) {
        return own.function == call.function &&
               (call.function != "open" || (own.bytes == call.bytes && own.stamp == call.stamp));
      });
      if (same == journal.made.end()) {
        refuse_file(
            journal, call.path,
            "a process that runs tasks has not asked for it by that name, as happens on a cluster with "
            "a name that is made from the current folder's or the program's");
      }
      journal.made.erase(same);
    }
  }
}

}  // namespace troth::runtime
