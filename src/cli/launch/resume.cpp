#include "cli/launch/resume.hpp"

#include <elf.h>
#include <sys/file.h>

#include "cli/launch/job_fingerprint.hpp"
#include "cli/launch/standard_input.hpp"
#include "cli/output.hpp"
#include "keeper/store/checkpoint_store.hpp"
#include "launch/own_changes.hpp"

namespace troth::cli {

namespace {

using keeper::CheckpointStore;
using keeper::Resumption;
using keeper::SavedPart;
using launch::OwnChanges;
using launch::ReadNotes;
using launch::Sight;

constexpr const char* lock_file = "lock";
constexpr const char* job_file = "job";
constexpr const char* never_read = "never read";
constexpr const char* reads_folder = "read";
constexpr int tries_to_read = 10;
constexpr std::chrono::seconds pipe_patience{5};

struct RunNote {
  std::string job;
  std::string input;  // its hash, "" for an empty one, or `never_read`
  Circumstances circumstances;
  std::string name;  // the id that was given, or made up; `job` may have a suffix
};
TROTH_JSON(RunNote, job, input, circumstances, name)

std::string input_of(const keeper::Submission& submission) {
  // Such a job fails at its first read, before any checkpoint of that counts.
  if (submission.lacks_standard_input) return never_read;
  const auto sent = submission.inputs.find(launch::standard_input);
  return sent == submission.inputs.end() || sent->second.bytes == 0 ? "" : sent->second.hash;
}

// None if no job was submitted. Throws if that cannot be told.
std::optional<RunNote> note_of(const fs::path& run) {
  const std::optional<std::string> text = keeper::read_if_present(run / job_file);
  return text ? std::optional(Json::parse(*text).get<RunNote>()) : std::nullopt;
}

// What one keeper had of a job.
struct Holding {
  fs::path store;
  std::string job;
};

struct Found {
  Resumption resumption;
  struct Held {
    SavedPart part;
    fs::path files;
    fs::path run;
  };
  std::map<std::uint32_t, Held> parts;  // by domain
};

std::vector<fs::path> stores_in(const fs::path& run) {
  std::vector<fs::path> stores = keeper::read_folder(run);
  std::erase_if(stores,
                [](const fs::path& store) { return !store.filename().string().starts_with("troth-"); });
  std::ranges::sort(stores);
  return stores;
}

// Each keeper notes a commit before it deletes older parts, so one that any of them noted last is whole.
std::optional<Found> newest_checkpoint(const std::vector<Holding>& holdings) {
  std::map<keeper::Checkpoint, Resumption, std::greater<>> committed;
  for (const Holding& each : holdings) {
    if (const auto noted = CheckpointStore(each.store).committed(each.job))
      committed[noted->checkpoint] = *noted;
  }
  for (const auto& [checkpoint, resumption] : committed) {
    Found found{resumption};
    for (const Holding& each : holdings) {
      const CheckpointStore store(each.store);
      for (const SavedPart& part : store.parts_of(each.job, checkpoint))
        found.parts.try_emplace(part.domain,
                                Found::Held{part, store.files_of(each.job), each.store.parent_path()});
    }
    if (found.parts.size() == checkpoint.parts) return found;
  }
  return std::nullopt;
}

// Every keeper can load any part, but each is given an even share and a copy of its neighbour's.
void deal_out(const Found& found, const std::vector<fs::path>& stores, const std::string& job) {
  for (const auto& [domain, held] : found.parts) {
    const SavedPart& part = held.part;
    const std::size_t first = domain * stores.size() / found.parts.size();
    for (const std::size_t taker : std::set{first, (first + 1) % stores.size()}) {
      CheckpointStore store(stores[taker]);
      fs::create_directories(store.files_of(job));
      for (const auto& [name, bytes] : part.files) {
        const fs::path file = store.files_of(job) / name;
        fs::remove(file);  // an earlier try may have left half of it
        link_or_copy(held.files / name, file);
      }
      store.adopt(job, part, found.resumption);
    }
  }
}

// Throws if that cannot be told.
bool has_checkpoint(const fs::path& run) {
  const std::optional<RunNote> note = note_of(run);
  return note && std::ranges::any_of(stores_in(run), [&](const fs::path& store) {
           return fs::exists(store / note->job / "committed");
         });
}

// Whether a run beside `own` did.
bool had_empty_input(const fs::path& own) {
  return std::ranges::any_of(keeper::list_folder(own.parent_path()), [](const fs::path& run) {
    const Json note = Json::parse(keeper::read_text(run / job_file).value_or(""), nullptr, false);
    return note.is_object() && note.value("input", Json()) == Json("");
  });
}

struct PathNote {
  std::string name;
  fs::path path;
  bool is_look = false;  // the job has learnt nothing of what the file holds
};

std::vector<PathNote> path_notes_in(const fs::path& folder) {
  std::vector<PathNote> notes;
  std::set<std::string> opened;  // their states
  for (const fs::path& file : keeper::read_folder(folder)) {
    const std::string name = file.filename();
    if (name == launch::unwatched_note || OwnChanges::is_note(name) || !fs::is_symlink(file)) continue;
    notes.push_back({name, fs::read_symlink(file), ReadNotes::sight_of(name) != Sight::contents});
    if (!notes.back().is_look) opened.emplace(ReadNotes::state_in(name));
  }
  for (PathNote& note : notes) {
    if (ReadNotes::sight_of(note.name) == Sight::moved)
      note.is_look = !opened.contains(std::string(ReadNotes::state_in(note.name)));
  }
  return notes;
}

// A variable or file that the run's program read, and that this job would find otherwise. "" if there is
// none.
std::string read_otherwise(const fs::path& run, const RunNote& note, const Circumstances& own, bool is_same) {
  const auto value_in = [](const Circumstances& all, const std::string& name) {
    return all.contains(name) ? all.at(name) : "";
  };
  const fs::path folder = run / reads_folder;
  for (const fs::path& file : keeper::read_folder(folder)) {
    const std::string name = file.filename();
    if (value_in(note.circumstances, name) != value_in(own, name)) return "$" + name;
  }
  const ReadNotes notes(folder.native());
  for (const auto& [name, path, is_look] : path_notes_in(folder)) {
    if (is_look && (is_same || OwnChanges(notes).is_as_left(path.c_str()))) continue;
    if (!notes.still_holds(name, path.c_str(), is_same)) return path;
  }
  return "";
}

// Requires: the run's programs have only just ended.
void settle_open_files(const fs::path& run) {
  const fs::path folder = run / reads_folder;
  const OwnChanges changes{ReadNotes(folder.native())};
  for (const PathNote& note : path_notes_in(folder)) changes.settle(note.path.c_str());
}

// How the run's program may have learnt more than its notes show. "" if it cannot have.
std::string unwatched_deed(const fs::path& run) {
  const fs::path mark = run / reads_folder / launch::unwatched_note;
  if (fs::is_symlink(mark)) return fs::read_symlink(mark);
  return fs::exists(run / reads_folder / launch::all_reads_noted) ? ""
                                                                  : "read something that could not be noted";
}

// Why the run's checkpoint may be another job's. "" if it is surely this one's.
std::string doubt_about(const fs::path& run, const RunNote& note, const RunNote& ours) {
  const auto difference = [&](bool is_same) {
    return read_otherwise(run, note, ours.circumstances, is_same);
  };
  if (const std::string other = difference(true); !other.empty())
    return fmt::format("its program read {}, which may differ now", other);
  if (note.name == ours.name) return "";
  std::string deed = unwatched_deed(run);
  if (!deed.empty()) {
    deed += ", so Troth cannot tell what it read";
  } else if (const std::string other = difference(false); !other.empty()) {
    deed = fmt::format("looked at {}, which differs now", other);
  }
  return deed.empty() ? ""
                      : fmt::format("its program {}. If this is the same job, give --id {}", deed, note.name);
}

// What the checkpoint's makers have read lives on in every later checkpoint.
void inherit_reads(const fs::path& run, const fs::path& own) {
  if (!fs::exists(run / reads_folder / launch::all_reads_noted))
    fs::remove(own / reads_folder / launch::all_reads_noted);
  for (const fs::path& file : keeper::read_folder(run / reads_folder)) {
    const fs::path note = own / reads_folder / file.filename();
    if (OwnChanges::is_note(file.filename().native())) continue;
    if (file.filename() != launch::all_reads_noted && !fs::exists(fs::symlink_status(note)))
      fs::copy(file, note, fs::copy_options::copy_symlinks);
  }
  // The job goes on from the paths as they are now.
  const fs::path folder = own / reads_folder;
  const ReadNotes notes(folder.native());
  for (const auto& [name, path, is_look] : path_notes_in(folder)) {
    if (is_look && !notes.still_holds(name, path.c_str(), false))
      OwnChanges(notes).follow(path.c_str(), true);
  }
  for (const auto& [name, path, is_look] : path_notes_in(folder)) {
    if (is_look) OwnChanges(notes).follow(path.c_str());
  }
}

// Only a program that has this version's runtime in its own file is watched from its first instruction.
void note_if_unwatched(const Parcel& parcel, const fs::path& folder) {
  const std::string program = read_whole_file(parcel.files.at(parcel.submission.program.hash));
  const ReadNotes notes(folder.native());
  if (!program.starts_with(ELFMAG)) {
    notes.note_unwatched("is a script");
  } else if (program.find(launch::reads_variable) == std::string::npos) {
    notes.note_unwatched("does not have this version of Troth in its own file");
  }
}

struct Abandoned {
  keeper::Descriptor lock;  // this process's
  std::string job;
};

// The runs beside `own` that no command holds, but for those that may be another job's.
std::map<fs::path, Abandoned> abandoned_beside(const fs::path& own, bool says_why = false) {
  const RunNote ours = note_of(own).value_or(RunNote{});
  std::map<fs::path, Abandoned> abandoned;
  for (const fs::path& run : keeper::read_folder(own.parent_path())) {
    if (run == own || !fs::exists(run / lock_file)) continue;
    keeper::Descriptor lock(run / lock_file, O_RDWR);
    // Where the file system has no locks, the worst is that a twin job loses a checkpoint.
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) continue;
    try {
      const std::optional<RunNote> note = note_of(run);
      if (note && note->name.empty()) continue;
      if (note && note->input != ours.input && note->input != never_read) continue;
      const std::string doubt = note ? doubt_about(run, *note, ours) : "";
      if (doubt.empty()) {
        abandoned[run] = {std::move(lock), note.value_or(RunNote{}).job};
      } else if (says_why) {
        remark("troth: {} is not resumed, since {}\n", run.string(), doubt);
      }
    } catch (const Json::exception&) {
      continue;  // nothing shows whose it is
    }
  }
  return abandoned;
}

// NFS keeps a file that is still open.
void remove_run(const fs::path& run, keeper::Descriptor& lock) {
  lock = {};
  keeper::discard(run);
}

std::optional<Resumption> take_over(const fs::path& own, const std::string& job) {
  auto abandoned = abandoned_beside(own, true);
  std::vector<Holding> holdings;
  for (const auto& [run, held] : abandoned) {
    for (const fs::path& store : held.job.empty() ? std::vector<fs::path>() : stores_in(run))
      holdings.push_back({store, held.job});
  }
  const std::optional<Found> found = newest_checkpoint(holdings);
  if (found) {
    for (const auto& [run, held] : abandoned) {
      if (has_checkpoint(run)) inherit_reads(run, own);
    }
    deal_out(*found, stores_in(own), job);
    remark("troth: resuming from the checkpoint of an earlier allocation; to start afresh, delete {}\n",
           own.parent_path().string());
    // The job may fail only because this allocation is too small, so its source stays until the job is done.
    for (const auto& [domain, held] : found->parts) abandoned.erase(held.run);
  }
  for (auto& [run, held] : abandoned) {
    if (found || !has_checkpoint(run)) {
      remove_run(run, held.lock);
    } else {
      remark("troth: the checkpoint in {} is not whole, so the job starts from its root\n", run.string());
    }
  }
  return found ? std::optional(found->resumption) : std::nullopt;
}

void say_how_to_resume(const fs::path& run) {
  const std::string deed = unwatched_deed(run);
  if (deed.empty())
    return remark("troth: the same command will resume from the checkpoint in {}\n", run.string());
  const RunNote note = note_of(run).value_or(RunNote{});
  remark(
      "troth: the same command will resume from the checkpoint in {} only with --id {}, since its program "
      "{}\n",
      run.string(), note.name, deed);
}

}  // namespace

fs::path LastingCheckpoints::folder_for(const fs::path& root, const Parcel& parcel) {
  return root / ("troth-" + fingerprint_of(parcel)) / security::random_hex(6);
}

LastingCheckpoints::LastingCheckpoints(fs::path folder) : folder_(std::move(folder)) {
  keeper::make_private_folder(folder_.parent_path());
  keeper::make_private_folder(folder_);
  lock_ = keeper::Descriptor(folder_ / lock_file, O_RDWR | O_CREAT);
  ::flock(lock_.get(), LOCK_SH);
}

LastingCheckpoints::~LastingCheckpoints() {
  try {
    if (ending_.empty()) {
      // Only the last to leave can tell that there is nothing to resume.
      lock_ = keeper::Descriptor(::open((folder_ / lock_file).c_str(), O_RDWR | O_CLOEXEC));
      if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) return;
      if (has_checkpoint(folder_)) {
        settle_open_files(folder_);
        say_how_to_resume(folder_);
        return;
      }
    }
    // Of a step's tasks, the first to get here does this.
    if ((ending_ == "done" || ending_ == "cancelled") && note_of(folder_)) {
      for (auto& [run, held] : abandoned_beside(folder_)) remove_run(run, held.lock);
    }
  } catch (const std::exception& error) {
    remark("troth: checkpoints may remain in {}: {}\n", folder_.parent_path().string(), error.what());
    if (ending_.empty()) return;
  }
  remove_run(folder_, lock_);
  ::rmdir(folder_.parent_path().c_str());
}

Json LastingCheckpoints::settings() const {
  return {{"checkpoint_dir", folder_}, {"leaves_checkpoints", true}};
}

void LastingCheckpoints::adopt(Parcel& parcel) const {
  keeper::Submission& submission = parcel.submission;
  if (fs::create_directory(folder_ / reads_folder))
    keeper::Descriptor(folder_ / reads_folder / launch::all_reads_noted, O_WRONLY | O_CREAT);
  note_if_unwatched(parcel, folder_ / reads_folder);
  // When a pipe is seen to be empty is a matter of timing, which must not decide what resumes.
  settle_standard_input(submission, had_empty_input(folder_) ? pipe_patience : std::chrono::seconds(0));
  const std::string name = note_of(folder_).value_or(RunNote{.name = submission.id}).name;
  replace_whole_file(folder_ / job_file, keeper::to_text(RunNote{submission.id, input_of(submission),
                                                                 circumstances_of(submission), name}));
  submission.environment[launch::reads_variable] = folder_ / reads_folder;
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(std::chrono::seconds(1))) {
    check_interrupt();
    try {
      parcel.resumption = take_over(folder_, submission.id);
      return;
    } catch (const std::system_error& error) {
      if (tries < tries_to_read) continue;
      remark("troth: the job starts from its root, and leaves earlier checkpoints alone: {}\n", error.what());
      return;
    }
  }
}

}  // namespace troth::cli
