#include "cli/launch/used_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "cli/client.hpp"
#include "cli/launch/job_fingerprint.hpp"
#include "folder/envelope.hpp"
#include "launch/file_notes.hpp"

namespace troth::cli {

namespace {

using launch::FileNote;
using Kind = FileNote::Kind;

constexpr std::string_view life_prefix = "life-";
constexpr std::string_view hashes_prefix = "hashes-";
constexpr std::string_view inherited_prefix = "run-";

fs::path file_notes_of(const fs::path& run) { return run / "files"; }

// Each once, by a name that says which run wrote it.
std::map<std::string, fs::path> notes_of(const std::vector<fs::path>& runs) {
  std::map<std::string, fs::path> found;
  for (const fs::path& run : runs) {
    for (const fs::path& notes : keeper::read_folder(file_notes_of(run))) {
      std::string name = notes.filename();
      if (name == launch::start_of_run_file || notes.has_extension()) continue;
      if (!name.starts_with(life_prefix) && !name.starts_with(hashes_prefix) &&
          !name.starts_with(inherited_prefix))
        name = fmt::format("{}{}-{}", inherited_prefix, name, run.filename().string());
      if (name.ends_with(run.filename().native()) || !found.contains(name)) found[name] = notes;
    }
  }
  return found;
}

fs::path resolved(const fs::path& path) {
  std::error_code problem;
  const fs::path whole = fs::weakly_canonical(path, problem);
  return problem ? path : whole.has_filename() ? whole : whole.parent_path();
}

// Of a link itself, if it is one.
fs::path own_name(const fs::path& path) {
  const fs::path name = path.has_filename() ? path : path.parent_path();
  return resolved(name.parent_path()) / name.filename();
}

// 0 if there is no such file.
std::int64_t time_of_change(const fs::path& path) {
  struct stat file {};
  return ::lstat(path.c_str(), &file) == 0 ? launch::nanoseconds_of(file.st_ctim) : 0;
}

struct Life {
  std::int64_t from = 0;
  std::int64_t until = 0;
  bool has_ended = false;  // or else the run was killed, some time later
};

struct UsedFiles {
  std::map<std::pair<fs::path, std::int64_t>, FileNote> read;  // by path and time of change
  // By path and time of modification, so that one serves for other hosts' copies too.
  std::map<std::pair<fs::path, std::int64_t>, std::uint64_t> later_hashes;
  std::map<Kind, std::set<fs::path>> others;
  std::set<std::pair<fs::path, fs::path>> aliases;
  std::map<fs::path, std::set<std::string>> names;  // by folder
  std::set<fs::path> relinked;                      // these lead elsewhere now, so times there say nothing
  std::vector<Life> lives;                          // of the runs

  [[nodiscard]] bool ran_at(std::int64_t time, std::chrono::nanoseconds after_last_pulse = {}) const {
    return std::ranges::any_of(lives, [&](const Life& life) {
      return time > life.from && time <= life.until + (life.has_ended ? 0 : after_last_pulse.count());
    });
  }

  [[nodiscard]] bool is_as_job_left_it(const fs::path& path) const {
    return std::ranges::any_of(lives,
                               [at = time_of_change(path)](const Life& life) { return at <= life.until; });
  }

  // The nearest name on the way to the file that the job has made, renamed or removed, or "".
  [[nodiscard]] fs::path replaced_part_of(const fs::path& path) {
    for (fs::path each : {path, resolved(path)}) {
      for (; each.has_relative_path(); each = each.parent_path()) {
        if (others[Kind::replaced].contains(own_name(each))) return each;
      }
    }
    return {};
  }

  [[nodiscard]] bool has_written(const fs::path& path) {
    const fs::path file = resolved(path);
    return others[Kind::changed].contains(file) || others[Kind::replaced].contains(file) ||
           others[Kind::replaced].contains(own_name(path));
  }

  // Nothing shows who made a change, if the job was running and had the means.
  [[nodiscard]] bool may_have_changed(const fs::path& path) {
    if (has_written(path)) return true;
    const fs::path file = resolved(path);
    const std::int64_t time = time_of_change(file);
    if (others[Kind::writable].contains(file) && ran_at(time)) return true;
    if (others[Kind::appendable].contains(file) && ran_at(time, std::chrono::seconds(30))) return true;
    const fs::path swapped = replaced_part_of(path);
    return !swapped.empty() && is_as_job_left_it(swapped) &&
           is_as_job_left_it(time != 0 ? file : file.parent_path());
  }

  // It may have come with a folder that the job has renamed.
  [[nodiscard]] bool knows_of(const fs::path& path) {
    const fs::path file = resolved(path);
    const auto reading = read.lower_bound({file, 0});
    return (reading != read.end() && reading->first.first == file) || others[Kind::seen].contains(file) ||
           may_have_changed(path) || !replaced_part_of(path).empty();
  }

  // A file that was read is compared by itself, but a library may be found elsewhere.
  [[nodiscard]] bool may_leave_listing(const fs::path& path) {
    if (others[Kind::passing].contains(resolved(path))) return true;
    if (!launch::has_name_of_library(path.native())) return knows_of(path);
    return may_have_changed(path) || !replaced_part_of(path).empty();
  }

  // No checkpoint rests on what a host read after its last.
  void add_host(std::string_view notes) {
    std::vector<std::pair<std::string_view, FileNote>> unsaved;
    launch::each_file_note(notes, [&](const FileNote& note, std::string_view path) {
      if (std::ranges::count(
              std::array{Kind::changed, Kind::writable, Kind::appendable, Kind::seen, Kind::passing},
              note.kind) != 0) {
        others[note.kind].insert(resolved(path));
      } else if (note.kind == Kind::replaced) {
        others[note.kind].insert(own_name(path));
      } else if (note.kind == Kind::hashed) {
        later_hashes[{path, note.modified_at}] = note.hash;
      } else if (note.kind != Kind::checkpoint) {
        unsaved.emplace_back(path, note);
      } else {
        for (const auto& [text, saved] : std::exchange(unsaved, {})) add_saved(saved, text);
      }
    });
  }

  void add_saved(const FileNote& note, std::string_view text) {
    std::istringstream parts{std::string(text)};
    std::string path;
    std::getline(parts, path, '\0');
    if (note.kind == Kind::read || note.kind == Kind::read_young) {
      read.try_emplace({path, note.changed_at}, note);
    } else if (parts.eof()) {
      others[note.kind].insert(path);
    }
    for (std::string part; std::getline(parts, part, '\0');)
      note.kind == Kind::alias ? (void)aliases.emplace(path, part) : (void)names[path].insert(part);
  }

  // In a copy of a listed folder, which may have been made after the job's own changes.
  std::set<std::string> names_due(const fs::path& folder, const fs::path& copy) {
    std::set<std::string> due = names[folder];
    std::erase_if(due, [&](const std::string& name) {
      return time_of_change(copy / name) == 0 && may_leave_listing(folder / name);
    });
    for (const fs::path& path : keeper::list_folder(copy)) {
      if (!due.contains(path.filename()) && knows_of(folder / path.filename())) due.insert(path.filename());
    }
    return due;
  }

  // What it used where a link led, it would now use where that link leads.
  void follow_aliases() {
    decltype(read) by_alias;
    std::set<fs::path> missed;
    decltype(names) listed;
    for (const auto& pair : aliases) {
      const fs::path& alias = pair.first;
      const fs::path& target = pair.second;
      if (resolved(alias) == target || !replaced_part_of(alias).empty()) continue;
      const auto is_inside = [&](const fs::path& path) {
        return std::ranges::mismatch(target, path).in1 == target.end();
      };
      const auto moved = [&](const fs::path& path) {
        return path == target ? alias : alias / path.lexically_relative(target);
      };
      for (auto each = read.lower_bound({target, 0}); each != read.end(); ++each) {
        const auto& [path, time] = each->first;
        if (!is_inside(path)) break;
        if (!may_have_changed(path)) by_alias.try_emplace({moved(path), time}, each->second);
      }
      const auto each_inside = [&](Kind kind, const auto& visit) {
        for (auto each = others[kind].lower_bound(target); each != others[kind].end() && is_inside(*each);
             ++each)
          visit(*each);
      };
      each_inside(Kind::missing, [&](const fs::path& path) {
        if (!knows_of(path)) missed.insert(moved(path));
      });
      each_inside(Kind::names,
                  [&](const fs::path& folder) { listed[moved(folder)] = names_due(folder, moved(folder)); });
    }
    read.merge(by_alias);
    for (const auto& [folder, own] : listed) {
      others[Kind::names].insert(folder);
      names[folder].insert(own.begin(), own.end());
      relinked.insert(folder);
    }
    relinked.insert(missed.begin(), missed.end());
    others[Kind::missing].merge(missed);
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

// Logs, results and other jobs' files keep coming into the busy ones. Processes and devices differ in each
// allocation.
std::set<fs::path> compared_listings(UsedFiles& used) {
  std::error_code ignored;
  const std::set<fs::path> busy{resolved("."),
                                resolved("/tmp"),
                                resolved("/dev/shm"),
                                resolved("/etc"),
                                resolved("/run"),
                                resolved(fs::temp_directory_path(ignored)),
                                resolved("/proc/self/fd/1").parent_path(),
                                resolved("/proc/self/fd/2").parent_path()};
  std::set<fs::path> folders = used.others[Kind::names];
  std::erase_if(folders, [&](const fs::path& folder) {
    const fs::path real = resolved(folder);
    const auto is_in = [&](const char* top) { return (real / "").native().starts_with(top); };
    const bool has_checkpoints =
        real.native().find(fmt::format("/troth-{}-", ::geteuid())) != std::string::npos;
    return has_checkpoints || busy.contains(real) || is_in("/proc/") || is_in("/sys/") ||
           (is_in("/dev/") && !is_in("/dev/shm/"));
  });
  return folders;
}

// Troth, NFS and Python make and remove these by themselves.
bool comes_and_goes(const fs::path& path, bool may_be_folder) {
  const std::string name = path.filename();
  return (may_be_folder && name.starts_with("troth-")) || name.starts_with(".nfs") || name == "__pycache__";
}

// Of those that the job has listed. One that went during a run may be the scratch file of a tool that is not
// watched.
std::set<fs::path> names_that_have_gone(UsedFiles& used) {
  std::set<fs::path> found;
  for (const fs::path& folder : compared_listings(used)) {
    const std::int64_t time = time_of_change(resolved(folder));
    if (time == 0 || (used.ran_at(time) && !used.relinked.contains(folder))) continue;
    std::set<std::string> names = used.names[folder];
    for (const fs::path& path : keeper::list_folder(folder)) names.erase(path.filename());
    for (const std::string& name : names) {
      const fs::path path = folder / name;
      if (time_of_change(path) == 0 && !comes_and_goes(path, true) && !used.may_leave_listing(path))
        found.insert(path);
    }
  }
  return found;
}

// Those that the job would find now, and did not find then. An empty folder or file gives it no bytes, and is
// what jobs wait for as a sign to go on.
class NewFiles {
 public:
  NewFiles(UsedFiles& used, const std::vector<fs::path>& runs) : used_(used), runs_(runs) {}

  std::set<fs::path> all() {
    std::set<fs::path> found;
    for (const fs::path& path : used_.others[Kind::missing]) {
      if (is_new_file(path) || has_come_between_runs(path, used_.relinked.contains(path))) found.insert(path);
    }
    for (const fs::path& folder : used_.others[Kind::listed]) {
      for (const fs::path& path : keeper::list_folder(folder)) {
        if (launch::has_name_of_library(path.native()) && is_new_file(path)) found.insert(path);
      }
    }
    for (const fs::path& folder : compared_listings(used_)) {
      for (const fs::path& path : keeper::list_folder(folder)) {
        if (!used_.names[folder].contains(path.filename()) &&
            has_come_between_runs(path, used_.relinked.contains(folder)))
          found.insert(path);
      }
    }
    return found;
  }

 private:
  bool is_new_file(const fs::path& path) {
    struct stat file {};
    return ::stat(path.c_str(), &file) == 0 && S_ISREG(file.st_mode) && file.st_size != 0 &&
           !used_.knows_of(path) && std::ranges::none_of(runs_, [&](const fs::path& run) {
             return fs::exists(keeper::lasting_envelopes(run, true) / path.filename());
           });
  }

  // Or a file inside it has. One that came during a run may be the work of a tool that is not watched.
  bool has_come_between_runs(const fs::path& path, bool was_moved, int depth = 0) {
    std::error_code ignored;
    const bool is_folder =
        fs::is_directory(depth == 0 ? fs::status(path, ignored) : fs::symlink_status(path, ignored));
    struct stat own {};
    if (comes_and_goes(path, is_folder) || ::lstat(path.c_str(), &own) != 0) return false;
    const std::int64_t time = launch::nanoseconds_of(own.st_ctim);
    // A new name inside a folder sets both of its times, and a move only one.
    was_moved = was_moved || (!used_.ran_at(time) &&
                              (!S_ISDIR(own.st_mode) || time != launch::nanoseconds_of(own.st_mtim)));
    if (!is_folder) return was_moved && is_new_file(path);
    return !used_.knows_of(path) &&
           std::ranges::any_of(keeper::list_folder(path), [&](const fs::path& inside) {
             return has_come_between_runs(inside, was_moved, depth + 1);
           });
  }

  UsedFiles& used_;
  const std::vector<fs::path>& runs_;
};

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
    std::uint64_t& known = known_hashes_[{resolved(path), note.changed_at}];
    if (known == 0 && note.bytes <= allowance_ && is_untouched()) {
      allowance_ -= note.bytes;
      std::array<char, launch::hashing_step_bytes> room{};
      known = launch::hash_of_file(file.get(), static_cast<off_t>(note.bytes), room,
                                   [this] { return !stop_.stop_requested(); });
    }
    note.kind = Kind::hashed;
    note.hash = known;
    if (note.hash == 0 || !is_untouched()) return;
    hashes_.append(reinterpret_cast<const char*>(&note), sizeof note).append(path);
    try {
      keeper::replace_file(file_notes_of(run_) / (std::string(hashes_prefix) + run_.filename().string()),
                           hashes_);
    } catch (const std::system_error&) {
      return;  // at worst, a later run asks about a copy that has the same bytes
    }
  }

  fs::path run_;
  std::stop_token stop_;
  std::map<fs::path, std::size_t> known_bytes_;
  std::map<std::pair<fs::path, std::int64_t>, std::uint64_t>
      known_hashes_;  // a file may be noted by two paths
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
  note_life(run, false);
  return fs::absolute(file_notes_of(run));
}

void note_life(const fs::path& run, bool has_ended) {
  struct stat start {};
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);  // as files' times are
  try {
    if (::stat((file_notes_of(run) / launch::start_of_run_file).c_str(), &start) != 0) return;
    const std::int64_t until = launch::nanoseconds_of(now) - 1;
    keeper::replace_file(file_notes_of(run) / fmt::format("{}{}", life_prefix, run.filename().string()),
                         fmt::format("{} {} {:d}", launch::nanoseconds_of(start.st_mtim), until, has_ended));
  } catch (const std::system_error&) {
    return;  // at worst, a later run asks about a change that was the job's own
  }
}

void require_same_files(const std::vector<fs::path>& runs) {
  UsedFiles used;
  for (const auto& [name, notes] : notes_of(runs)) {
    if (name.starts_with(life_prefix)) {
      Life& life = used.lives.emplace_back();
      std::istringstream(read_whole_file(notes)) >> life.from >> life.until >> life.has_ended;
    } else {
      used.add_host(read_whole_file(notes));
    }
  }
  for (auto& [key, note] : used.read) {
    if (note.hash == 0) note.hash = used.later_hashes[{key.first, note.modified_at}];
  }
  used.follow_aliases();
  std::set<std::string> found;
  for (const auto& [key, note] : used.read) {
    check_interrupt();
    const std::string change = change_of(key.first, note);
    if (!change.empty() && !used.may_have_changed(key.first)) found.insert(key.first.string() + ' ' + change);
  }
  for (const fs::path& path : NewFiles(used, runs).all()) found.insert(path.string() + " is new");
  for (const fs::path& path : names_that_have_gone(used)) found.insert(path.string() + " is missing");
  if (!used.others[FileNote::Kind::gap].empty()) found.insert("some could not be noted");
  if (found.empty()) return;
  throw std::runtime_error(fmt::format(
      "the name given to --resume has the checkpoint of a job that used other files. Here {}. To resume, put "
      "back what was there, or delete {} if that cannot change the result. To start afresh, give another "
      "name",
      list_some({found.begin(), found.end()}), file_notes_of(runs.front().parent_path() / "*").string()));
}

void inherit_file_notes(const std::vector<fs::path>& earlier, const fs::path& own) {
  for (const auto& [name, notes] : notes_of(earlier))
    replace_whole_file(file_notes_of(own) / name, read_whole_file(notes));
}

}  // namespace troth::cli
