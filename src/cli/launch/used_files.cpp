#include "cli/launch/used_files.hpp"

#include <fmt/format.h>

#include <fstream>
#include <set>
#include <sstream>

#include "cli/client.hpp"
#include "cli/launch/job_fingerprint.hpp"
#include "folder/envelope.hpp"
#include "launch/file_notes.hpp"

namespace troth::cli {

namespace {

using launch::FileNote;

constexpr std::string_view life_prefix = "life-";

fs::path file_notes_of(const fs::path& run) { return run / "files"; }

struct UsedFiles {
  std::map<std::pair<fs::path, std::int64_t>, FileNote> read;  // by path and time of change
  // By path and time of modification, so that one serves for other hosts' copies too.
  std::map<std::pair<fs::path, std::int64_t>, std::uint64_t> later_hashes;
  std::map<FileNote::Kind, std::set<fs::path>> others;
  std::vector<std::pair<std::int64_t, std::int64_t>> lives;  // of the runs: from and until

  // Nothing shows who made a change, if the job was running and had the means.
  [[nodiscard]] bool may_have_changed(const fs::path& path) {
    if (others[FileNote::Kind::changed].contains(resolved(path))) return true;
    if (!others[FileNote::Kind::writable].contains(resolved(path))) return false;
    struct stat file {};
    if (::stat(path.c_str(), &file) != 0) return false;
    return std::ranges::any_of(lives, [at = launch::nanoseconds_of(file.st_ctim)](const auto& life) {
      return at > life.first && at <= life.second;
    });
  }

  // It may have come with a folder that the job has renamed.
  [[nodiscard]] bool has_made(const fs::path& path) {
    for (fs::path each = resolved(path); each.has_relative_path(); each = each.parent_path()) {
      if (others[FileNote::Kind::changed].contains(each)) return true;
    }
    return false;
  }

  // No checkpoint rests on what a host read after its last.
  void add_host(std::string_view notes) {
    using Kind = FileNote::Kind;
    std::vector<std::pair<fs::path, FileNote>> unsaved;
    launch::each_file_note(notes, [&](const FileNote& note, const fs::path& path) {
      if (note.kind == Kind::changed || note.kind == Kind::writable || note.kind == Kind::seen) {
        others[note.kind].insert(resolved(path));
      } else if (note.kind == Kind::hashed) {
        later_hashes[{path, note.modified_at}] = note.hash;
      } else if (note.kind != Kind::checkpoint) {
        unsaved.emplace_back(path, note);
      } else {
        for (const auto& [each, saved] : std::exchange(unsaved, {})) {
          saved.kind == Kind::read || saved.kind == Kind::read_young
              ? (void)read.try_emplace({each, saved.changed_at}, saved)
              : (void)others[saved.kind].insert(each);
        }
      }
    });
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
  const bool was_young = then.kind == FileNote::Kind::read_young;
  // One that has gone with its folder was the earlier allocation's own. A library may be found elsewhere.
  if (::stat(path.c_str(), &file) != 0)
    return !was_young && fs::exists(path.parent_path(), ignored) &&
                   !launch::has_name_of_library(path.native())
               ? "is missing"
               : "";
  if (!S_ISREG(file.st_mode) || static_cast<std::uint64_t>(file.st_size) != then.bytes) return "has changed";
  if (launch::is_untouched(file, then)) return "";
  // Among the young are a keeper's copies of the inputs, whose time of change moves with each link.
  if (then.hash == 0)
    return was_young && launch::nanoseconds_of(file.st_mtim) == then.modified_at ? "" : "may have changed";
  std::array<char, launch::hashing_step_bytes> room{};
  const FileNote now = launch::note_of_reading(
      keeper::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), file, room, true);
  return now.hash == then.hash ? "" : "has changed";
}

// Those that the job would find now, and did not find then. A folder or an empty file gives it no bytes, and
// is what jobs wait for as a sign to go on.
std::set<fs::path> new_files(UsedFiles& used, const fs::path& run) {
  std::set<fs::path> found = used.others[FileNote::Kind::missing];
  for (const fs::path& folder : used.others[FileNote::Kind::listed]) {
    for (const fs::path& path : keeper::list_folder(folder)) {
      if (launch::has_name_of_library(path.native())) found.insert(path);
    }
  }
  std::erase_if(found, [&](const fs::path& path) {
    struct stat file {};
    return ::stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_size == 0 ||
           used.others[FileNote::Kind::seen].contains(UsedFiles::resolved(path)) || used.has_made(path) ||
           fs::exists(keeper::lasting_envelopes(run, true) / path.filename());
  });
  return found;
}

// It follows the hosts' notes.
class LargeFileHasher {
 public:
  LargeFileHasher(fs::path run, std::stop_token stop) : run_(std::move(run)), stop_(std::move(stop)) {}

  void catch_up() {
    for (const fs::path& notes : keeper::list_folder(file_notes_of(run_))) {
      if (notes.has_extension() || notes.filename().native().starts_with(life_prefix)) continue;
      std::ifstream file(notes);
      std::ostringstream rest;
      rest << file.seekg(static_cast<std::streamoff>(known_bytes_[notes])).rdbuf();
      known_bytes_[notes] +=
          launch::each_file_note(rest.view(), [this](const FileNote& note, std::string_view path) {
            if (note.kind == FileNote::Kind::read && note.hash == 0) hash(std::string(path), note);
          });
    }
  }

 private:
  void hash(const std::string& path, FileNote note) {
    const keeper::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    const auto is_untouched = [&] {
      struct stat now {};
      return ::fstat(file.get(), &now) == 0 && launch::is_untouched(now, note);
    };
    if (note.bytes > allowance_ || !is_untouched()) return;
    allowance_ -= note.bytes;
    std::array<char, launch::hashing_step_bytes> room{};
    note.kind = FileNote::Kind::hashed;
    note.hash = launch::hash_of_file(file.get(), static_cast<off_t>(note.bytes), room,
                                     [this] { return !stop_.stop_requested(); });
    if (note.hash == 0 || !is_untouched()) return;
    hashes_.append(reinterpret_cast<const char*>(&note), sizeof note).append(path);
    try {
      keeper::replace_file(file_notes_of(run_) / ("hashes-" + run_.filename().string()), hashes_);
    } catch (const std::system_error&) {
      return;  // at worst, a later run asks about a copy that has the same bytes
    }
  }

  fs::path run_;
  std::stop_token stop_;
  std::map<fs::path, std::size_t> known_bytes_;
  std::string hashes_;
  std::uint64_t allowance_ = std::uint64_t{64} << 30;  // a job may read only the headers of terabytes
};

}  // namespace

std::function<void()> hasher_of_large_files(const fs::path& run, const std::stop_token& stop) {
  return [hasher = LargeFileHasher(run, stop)]() mutable { hasher.catch_up(); };
}

fs::path begin_file_notes(const fs::path& run) {
  make_durable_folder(file_notes_of(run));
  replace_whole_file(file_notes_of(run) / launch::start_of_run_file, "");
  return fs::absolute(file_notes_of(run));
}

void note_life(const fs::path& run) {
  struct stat start {};
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);  // as files' times are
  try {
    if (::stat((file_notes_of(run) / launch::start_of_run_file).c_str(), &start) != 0) return;
    const std::int64_t until = launch::nanoseconds_of(now) - 1;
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
    } else if (!notes.has_extension()) {
      used.add_host(read_whole_file(notes));
    }
  }
  std::set<std::string> found;
  for (auto& [key, note] : used.read) {
    check_interrupt();
    if (note.hash == 0) note.hash = used.later_hashes[{key.first, note.modified_at}];
    const std::string change = change_of(key.first, note);
    if (!change.empty() && !used.may_have_changed(key.first)) found.insert(key.first.string() + ' ' + change);
  }
  for (const fs::path& path : new_files(used, run)) found.insert(path.string() + " is new");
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
