#include "cli/launch/used_files.hpp"

#include <fmt/format.h>

#include <set>
#include <sstream>

#include "cli/client.hpp"
#include "cli/launch/job_fingerprint.hpp"
#include "launch/file_notes.hpp"

namespace troth::cli {

namespace {

using launch::FileNote;

constexpr std::string_view life_prefix = "life-";

fs::path file_notes_of(const fs::path& run) { return run / "files"; }

struct UsedFiles {
  std::map<std::pair<fs::path, std::int64_t>, FileNote> read;  // by path and time of change
  std::map<FileNote::Kind, std::set<fs::path>> others;
  std::vector<std::pair<std::int64_t, std::int64_t>> lives;  // of the runs: from and until

  // Nothing shows who made a change, if the job was running and had the means.
  [[nodiscard]] bool may_have_changed(const fs::path& path) {
    if (others[FileNote::Kind::changed].contains(resolved(path))) return true;
    if (others[FileNote::Kind::had_child].empty() &&
        !others[FileNote::Kind::writable].contains(resolved(path)))
      return false;
    struct stat file {};
    if (::stat(path.c_str(), &file) != 0) ::stat(path.parent_path().c_str(), &file);
    return std::ranges::any_of(lives, [at = launch::nanoseconds_of(file.st_ctim)](const auto& life) {
      return at > life.first && at <= life.second;
    });
  }

  // No checkpoint rests on what a domain read after its last. A kill can cut its last note short.
  void add_domain(std::string_view notes) {
    std::vector<std::pair<fs::path, FileNote>> unsaved;
    for (FileNote note; notes.size() >= sizeof note; notes.remove_prefix(sizeof note + note.path_bytes)) {
      notes.copy(reinterpret_cast<char*>(&note), sizeof note);
      if (notes.size() < sizeof note + note.path_bytes) return;
      const fs::path path = notes.substr(sizeof note, note.path_bytes);
      if (note.kind == FileNote::Kind::changed || note.kind >= FileNote::Kind::writable) {
        others[note.kind].insert(resolved(path));
      } else if (note.kind != FileNote::Kind::checkpoint) {
        unsaved.emplace_back(path, note);
      } else {
        for (const auto& [each, saved] : std::exchange(unsaved, {}))
          saved.kind == FileNote::Kind::read ? (void)read.try_emplace({each, saved.changed_at}, saved)
                                             : (void)others[saved.kind].insert(each);
      }
    }
  }

  static fs::path resolved(const fs::path& path) {
    std::error_code problem;
    const fs::path whole = fs::weakly_canonical(path, problem);
    return problem ? path : whole;
  }
};

// How the file differs, or "".
std::string change_of(const fs::path& path, const FileNote& then) {
  struct stat file {};
  std::error_code ignored;
  // One that has gone with its folder was the earlier allocation's own. A library may be found elsewhere.
  if (::stat(path.c_str(), &file) != 0)
    return fs::exists(path.parent_path(), ignored) && !launch::has_name_of_library(path.native())
               ? "is missing"
               : "";
  const bool has_same_time = launch::nanoseconds_of(file.st_mtim) == then.modified_at;
  const bool is_same_file = file.st_ino == then.inode;
  if (!S_ISREG(file.st_mode) || static_cast<std::uint64_t>(file.st_size) != then.bytes) return "has changed";
  if (has_same_time && is_same_file && launch::nanoseconds_of(file.st_ctim) == then.changed_at) return "";
  if (then.hash == 0) return has_same_time ? "" : "may have changed";
  std::array<char, launch::hashing_step_bytes> room{};
  const FileNote now = launch::note_of_reading(
      keeper::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), file, room, true);
  return now.hash == then.hash ? "" : "has changed";
}

// Those that its own search would find now, and did not find then.
std::set<fs::path> new_libraries(UsedFiles& used) {
  std::set<fs::path> found = used.others[FileNote::Kind::no_library];
  for (const fs::path& folder : used.others[FileNote::Kind::listed]) {
    for (const fs::path& path : keeper::list_folder(folder)) {
      if (launch::has_name_of_library(path.native())) found.insert(path);
    }
  }
  std::erase_if(found, [&](const fs::path& path) {
    return used.others[FileNote::Kind::seen_library].contains(path) || ::access(path.c_str(), F_OK) != 0;
  });
  return found;
}

}  // namespace

fs::path begin_file_notes(const fs::path& run) {
  make_durable_folder(file_notes_of(run));
  replace_whole_file(file_notes_of(run) / launch::start_of_run_file, "");
  return fs::absolute(file_notes_of(run));
}

void note_life(const fs::path& run, Duration more) {
  struct stat start {};
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);  // as files' times are
  try {
    if (::stat((file_notes_of(run) / launch::start_of_run_file).c_str(), &start) != 0) return;
    const std::int64_t until = launch::nanoseconds_of(now) - 1 + std::chrono::nanoseconds(more).count();
    keeper::replace_file(file_notes_of(run) / fmt::format("{}{}", life_prefix, run.filename().string()),
                         fmt::format("{} {}", launch::nanoseconds_of(start.st_mtim), until));
  } catch (const std::system_error&) {
    return;  // at worst, a later run asks about a change that was the job's own
  }
}

void require_same_files(const fs::path& run) {
  UsedFiles used;
  for (const fs::path& notes : keeper::read_folder(file_notes_of(run))) {
    if (notes.filename().native().starts_with(life_prefix)) {
      auto& [from, until] = used.lives.emplace_back();
      std::istringstream(read_whole_file(notes)) >> from >> until;
    } else {
      used.add_domain(read_whole_file(notes));
    }
  }
  std::set<std::string> found;
  for (const auto& [key, note] : used.read) {
    check_interrupt();
    const std::string change = change_of(key.first, note);
    if (!change.empty() && !used.may_have_changed(key.first)) found.insert(key.first.string() + ' ' + change);
  }
  for (const fs::path& path : new_libraries(used)) found.insert(path.string() + " is new");
  if (!used.others[FileNote::Kind::gap].empty()) found.insert("some could not be noted");
  if (found.empty()) return;
  throw std::runtime_error(fmt::format(
      "the name given to --resume has the checkpoint of a job that used other files. Here {}. To resume, put "
      "back what was there, or delete {} if that cannot change the result. To start afresh, give another "
      "name",
      list_some({found.begin(), found.end()}), file_notes_of(run.parent_path() / "*").string()));
}

void inherit_file_notes(const fs::path& earlier, const fs::path& own) {
  for (const fs::path& notes : keeper::read_folder(file_notes_of(earlier))) {
    if (notes.filename() != launch::start_of_run_file && !notes.has_extension())
      replace_whole_file(file_notes_of(own) / notes.filename(), read_whole_file(notes));
  }
}

}  // namespace troth::cli
