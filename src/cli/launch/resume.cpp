#include "cli/launch/resume.hpp"

#include <poll.h>
#include <sys/file.h>

#include <regex>

#include "cli/launch/inherited_letters.hpp"
#include "cli/launch/job_fingerprint.hpp"
#include "cli/launch/local_cluster.hpp"
#include "cli/launch/slurm_allocation.hpp"
#include "folder/checkpoint_store.hpp"
#include "folder/envelope.hpp"
#include "launch/resuming.hpp"

namespace troth::cli {

namespace {

using keeper::CheckpointStore;
using keeper::Resumption;
using keeper::SavedPart;

constexpr const char* lock_file = "lock";
constexpr const char* job_file = "job";
constexpr const char* draining_file = "draining";
constexpr std::chrono::seconds draining_patience{60};
constexpr int tries_to_read = 10;

struct RunNote {
  std::string job;
  Fingerprint fingerprint;
  SlurmStart start;
};
TROTH_JSON(RunNote, job, fingerprint, start)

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
std::optional<Found> newest_checkpoint(const std::vector<Holding>& holdings, const std::string& identity) {
  std::map<keeper::Checkpoint, Resumption, std::greater<>> committed;
  for (const Holding& each : holdings) {
    if (const auto noted = CheckpointStore(each.store).committed(each.job);
        noted && noted->identity == identity)
      committed[noted->checkpoint] = *noted;
  }
  for (const auto& [checkpoint, resumption] : committed) {
    Found found{resumption};
    for (const Holding& each : holdings) {
      CheckpointStore store(each.store);
      const fs::path files = store.files_of(each.job);
      for (const SavedPart& part : store.parts_of(each.job, checkpoint)) {
        const auto is_sound = [&](const auto& file) {
          check_interrupt();
          return fs::exists(files / file.first) && store.check(each.job, part, file.first);
        };
        if (!found.parts.contains(part.domain) && std::ranges::all_of(part.files, is_sound))
          found.parts[part.domain] = {part, files, each.store.parent_path()};
      }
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
      store.sync(job, {part});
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

bool has_work(const fs::path& run) { return has_checkpoint(run) || has_letters(run); }

struct Abandoned {
  keeper::Descriptor lock;  // this process's
  std::string job;          // "" if nothing of it may be used
  SlurmStart start;
};

[[noreturn]] void refuse_name(const fs::path& run, bool is_running, const std::string& difference) {
  if (is_running) {
    throw std::runtime_error(fmt::format(
        "the name given to --resume is in use by another job that is running, in {}. Here {}. Give each job "
        "its own name; in an array, put $SLURM_ARRAY_TASK_ID in it",
        run.string(), difference));
  }
  throw std::runtime_error(fmt::format(
      "the name given to --resume has the checkpoint of another job. Here {}. To go on from it, make the two "
      "the same and give --continue; --keeper-env NAME leaves out a variable that cannot change the result. "
      "To start afresh, give another name, or delete {}",
      difference, run.parent_path().string()));
}

struct OtherRuns {
  std::map<fs::path, Abandoned> abandoned;
  std::vector<fs::path> held;
};

// Throws if a run of another job is held or has a checkpoint.
OtherRuns runs_beside(const fs::path& own) {
  const RunNote ours = note_of(own).value_or(RunNote{});
  OtherRuns others;
  for (const fs::path& run : keeper::read_folder(own.parent_path())) {
    if (run == own || !fs::exists(run / lock_file)) continue;
    keeper::Descriptor lock(run / lock_file, O_RDWR);
    // Where the file system has no locks, the worst is that a twin job loses a checkpoint.
    const bool is_held = ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
    try {
      const std::optional<RunNote> note = note_of(run);
      const std::string difference = note ? differences(note->fingerprint, ours.fingerprint) : "";
      if (!difference.empty() && (is_held || has_work(run))) refuse_name(run, is_held, difference);
      if (is_held) {
        others.held.push_back(run);
      } else {
        const RunNote same = note && difference.empty() ? *note : RunNote{};
        others.abandoned[run] = {std::move(lock), same.job, same.start};
      }
    } catch (const Json::exception&) {
      remark("troth: {} is damaged, so its checkpoint is left alone\n", (run / job_file).string());
    }
  }
  return others;
}

// NFS keeps a file that is still open.
void remove_run(const fs::path& run, keeper::Descriptor& lock) {
  lock = {};
  keeper::discard(run);
}

// Of the nodes that made its emitted files or else its checkpoint, or "". A run that began afresh may still
// hold a checkpoint of other nodes.
std::string identity_of(const fs::path& run, const std::string& job) {
  if (const auto emitters = keeper::read_if_present(keeper::emitters_file(run))) return *emitters;
  for (const fs::path& store : stores_in(run)) {
    if (const auto noted = CheckpointStore(store).committed(job)) return noted->identity;
  }
  return "";
}

// Runs whose work can go into one result.
struct OnePast {
  std::vector<fs::path> runs;
  std::string identity;
};

// A run that began from the root beside another, or on other processors, may contradict it. The later one
// stands, and the other is taken out of `abandoned`.
OnePast choose_past(std::map<fs::path, Abandoned>& abandoned) {
  std::set<std::pair<fs::file_time_type, fs::path>, std::greater<>> latest_first;
  for (const auto& [run, held] : abandoned) {
    if (!held.job.empty()) latest_first.emplace(fs::last_write_time(run / job_file), run);
  }
  OnePast past;
  for (const auto& [time, run] : latest_first) {
    const std::string identity = identity_of(run, abandoned.at(run).job);
    if ((identity.empty() || past.identity.empty() || identity == past.identity) &&
        std::ranges::all_of(past.runs, std::bind_front(letters_agree, run))) {
      past.runs.push_back(run);
      if (!identity.empty()) past.identity = identity;
    } else {
      remark("troth: {} is passed over, since a later run had other messages, files or processors\n",
             run.string());
      abandoned.erase(run);
    }
  }
  return past;
}

// For a command without --continue. Throws if a run that is no earlier start of this Slurm job has work.
void require_requeue(std::map<fs::path, Abandoned>& abandoned) {
  const SlurmStart own = SlurmStart::current();
  for (auto& [run, held] : abandoned) {
    if (held.job.empty() || own.is_requeue_of(held.start)) continue;
    held.job.clear();  // a killed command's keepers may yet give it work
    if (!has_work(run)) continue;
    throw std::runtime_error(fmt::format(
        "the name given to --resume has the unfinished work of an earlier command. Its program, arguments, "
        "variables and inputs were the same, but no other file is compared. If none that the job reads has "
        "changed, add --continue. To start afresh, give another name, or delete {}",
        run.parent_path().string()));
  }
}

// Gives `own` those that were open when the `earlier` runs emitted their files, and returns them.
launch::LibraryCopies inherit_libraries(const std::vector<fs::path>& earlier, const fs::path& own) {
  launch::LibraryCopies all;
  for (const fs::path& run : earlier) {
    const auto text =
        has_work(run) ? keeper::read_if_present(keeper::emitters_libraries_file(run)) : std::nullopt;
    if (text) launch::add_libraries(all, Json::parse(*text));
  }
  if (!all.empty()) replace_whole_file(keeper::emitters_libraries_file(own), keeper::to_text(all));
  return all;
}

std::optional<Resumption> take_over(const fs::path& own, const std::string& job, bool continues) {
  // Slurm may start the next allocation while the last is still making its final cut.
  const auto drains = [](const fs::path& run) { return fs::exists(run / draining_file); };
  for (const Instant limit = keeper::now() + draining_patience;
       keeper::now() < limit && std::ranges::any_of(runs_beside(own).held, drains); check_interrupt())
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  auto [abandoned, running] = runs_beside(own);
  if (!continues) require_requeue(abandoned);
  const auto [earlier, identity] = choose_past(abandoned);
  std::vector<Holding> holdings;
  const bool has_emitted = std::ranges::any_of(
      earlier, [](const fs::path& run) { return has_work(run) && fs::exists(keeper::emitters_file(run)); });
  if (has_emitted) replace_whole_file(keeper::emitters_file(own), identity);
  const launch::LibraryCopies libraries = inherit_libraries(earlier, own);
  // The letters come first, so that a run with any part has them all. Only from the root can a lost one be
  // emitted again, or be sent with other bytes.
  for (const fs::path& run : inherit_letters(earlier, own)) {
    for (const fs::path& store : stores_in(run)) holdings.push_back({store, abandoned.at(run).job});
  }
  const std::optional<Found> found = newest_checkpoint(holdings, identity);
  if (found) {
    deal_out(*found, stores_in(own), job);
    remark("troth: resuming from the checkpoint of an earlier allocation; to start afresh, delete {}\n",
           own.parent_path().string());
    // The job may fail only because this allocation is too small, so its source stays until the job is done.
    for (const auto& [domain, held] : found->parts) abandoned.erase(held.run);
  }
  for (auto& [run, held] : abandoned) {
    if (found || !has_work(run)) {
      remove_run(run, held.lock);
    } else if (has_checkpoint(run)) {
      remark("troth: the checkpoint in {} is not whole, so the job starts from its root\n", run.string());
    }
  }
  // That run may be on a node that has died, whose lock lingers, so this one is not refused.
  for (const fs::path& run : running) {
    remark("troth: another run with this name still holds {}, so this one does not resume from there\n",
           run.string());
  }
  if (found) return Resumption{found->resumption.checkpoint, found->resumption.identity, libraries};
  return has_emitted ? std::optional(Resumption{{}, identity, libraries}) : std::nullopt;
}

}  // namespace

void prepare_to_resume(JobOptions& job) {
  if (job.resume.empty()) return;
  job.reads_standard_input = true;
  constexpr int patience_ms = 2000;
  if (pollfd input{STDIN_FILENO, POLLIN, 0}; ::poll(&input, 1, patience_ms) == 0)
    remark("troth: --resume waits for the standard input to end; press Ctrl-D, or run with </dev/null\n");
}

fs::path LastingCheckpoints::folder_for(const JobOptions& job, const fs::path& root, bool is_named) {
  if (job.resume.empty()) {
    if (root.empty() || job.no_checkpoints) return {};
    constexpr const char* advice =
        "a job resumes in a later allocation only under a name. Add --resume NAME, such as --resume "
        "$SLURM_JOB_ID for a job that is requeued";
    if (is_named) throw std::runtime_error(fmt::format("--checkpoint-dir needs --resume, since {}", advice));
    remark("troth: the checkpoints in --disk end with this allocation, since {}\n", advice);
    return {};
  }
  if (!std::regex_match(job.resume, std::regex("[A-Za-z0-9_.-]{1,200}")))
    throw std::runtime_error("the name given to --resume is up to 200 letters, digits, '.', '-' and '_'");
  if (root.empty()) {
    throw std::runtime_error(
        "--resume needs a --checkpoint-dir on a disk that every node sees. It is not for a cluster that has "
        "--hosts or its own --dir, whose jobs `troth up` resumes");
  }
  return root / fmt::format("troth-{}-{}", ::geteuid(), job.resume) / security::random_hex(6);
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
      if (has_work(folder_)) {
        remark("troth: {}this command with --continue will resume from the checkpoint in {}\n",
               SlurmStart::current().job.empty() ? "" : "a requeue or ", folder_.string());
        return;
      }
    }
    // The job may yet go on from the checkpoint that this run began with.
    const auto can_be_resumed = [this](const fs::path& run) { return run != folder_ && has_work(run); };
    if (ending_ == "failed" && has_letters(folder_) &&
        std::ranges::any_of(keeper::read_folder(folder_.parent_path()), can_be_resumed)) {
      std::ranges::for_each(stores_in(folder_), keeper::discard);
      return;
    }
    // Of a step's tasks, the first to get here does this.
    if ((ending_ == "done" || ending_ == "cancelled") && note_of(folder_)) {
      OtherRuns others = runs_beside(folder_);
      for (auto& [run, held] : others.abandoned) remove_run(run, held.lock);
    }
  } catch (const std::exception& error) {
    remark("troth: checkpoints may remain in {}: {}\n", folder_.parent_path().string(), error.what());
    if (ending_.empty()) return;
  }
  remove_run(folder_, lock_);
  ::rmdir(folder_.parent_path().c_str());
}

void LastingCheckpoints::make_final_cut(const std::vector<fs::path>& keepers) const {
  std::error_code ignored;
  fs::create_directory(folder_ / draining_file, ignored);
  drain_keepers(keepers);
}

Json LastingCheckpoints::settings() const {
  return {{"checkpoint_dir", folder_}, {"leaves_checkpoints", true}};
}

void LastingCheckpoints::adopt(Parcel& parcel) {
  keeper::Submission& submission = parcel.submission;
  for (const fs::path& run : keeper::list_folder(folder_.parent_path())) {
    try {
      if (const auto note = note_of(run)) disown_emitted_inputs(run, note->fingerprint, submission);
    } catch (const std::exception&) {
      continue;  // take_over() meets the same
    }
  }
  submission.environment.erase(launch::resumed_variable);
  if (parcel.starts_afresh) {
    fs::remove(keeper::lasting_names(folder_, true));
    fs::remove_all(keeper::lasting_envelopes(folder_, true));
    fs::remove(keeper::emitters_file(folder_));
    fs::remove(keeper::emitters_libraries_file(folder_));
  }
  replace_whole_file(folder_ / job_file, keeper::to_text(RunNote{submission.id, fingerprint_of(submission),
                                                                 SlurmStart::current()}));
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(std::chrono::seconds(1))) {
    check_interrupt();
    try {
      parcel.resumption =
          parcel.starts_afresh ? std::nullopt : take_over(folder_, submission.id, parcel.continues);
      parcel.letters = letters_of(folder_);
      break;
    } catch (const std::system_error& error) {
      if (tries < tries_to_read) continue;
      parcel.resumption.reset();
      remark("troth: the job starts from its root, and leaves earlier checkpoints alone: {}\n", error.what());
      return;
    }
  }
  if (!parcel.resumption) return;
  submission.environment[launch::resumed_variable] = "1";
}

}  // namespace troth::cli
