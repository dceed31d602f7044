#include "cli/resume.hpp"

#include <sys/file.h>

#include "cli/output.hpp"
#include "keeper/store/checkpoint_store.hpp"

namespace troth::cli {

namespace {

using keeper::CheckpointStore;
using keeper::Resumption;
using keeper::SavedPart;

constexpr const char* lock_file = "lock";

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
  std::vector<fs::path> stores = keeper::list_folder(run);
  std::erase(stores, run / lock_file);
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
        if (!fs::exists(file)) link_or_copy(held.files / name, file);
      }
      store.adopt(job, part, found.resumption);
    }
  }
}

// The runs of the same job as `own` that no command holds, each with this process's lock on it.
std::map<fs::path, keeper::Descriptor> abandoned_beside(const fs::path& own) {
  std::map<fs::path, keeper::Descriptor> abandoned;
  for (const fs::path& run : keeper::list_folder(own.parent_path())) {
    if (run == own) continue;
    keeper::Descriptor lock(::open((run / lock_file).c_str(), O_RDWR | O_CLOEXEC));
    // Where the file system has no locks, the worst is that a twin job loses a checkpoint.
    if (lock.get() < 0 || (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)) continue;
    abandoned[run] = std::move(lock);
  }
  return abandoned;
}

// NFS keeps a file that is still open.
void remove_run(const fs::path& run, keeper::Descriptor& lock) {
  lock = {};
  keeper::discard(run);
}

}  // namespace

fs::path LastingCheckpoints::folder_for(const fs::path& root, const keeper::Submission& submission) {
  keeper::Checksum fingerprint;
  fingerprint.add(keeper::to_text(
      Json::array({submission.command, submission.program, submission.inputs, submission.environment})));
  return root / ("troth-" + fingerprint.blob().hash) / submission.id;
}

LastingCheckpoints::LastingCheckpoints(fs::path folder) : folder_(std::move(folder)) {
  keeper::make_private_folder(folder_);
  lock_ = keeper::Descriptor(folder_ / lock_file, O_RDWR | O_CREAT);
  ::flock(lock_.get(), LOCK_SH);
}

LastingCheckpoints::~LastingCheckpoints() {
  const auto has_checkpoint = [&](const fs::path& store) {
    return CheckpointStore(store).committed(folder_.filename()).has_value();
  };
  if (ending_.empty()) {
    // Only the last to leave can tell that there is nothing to resume.
    lock_ = keeper::Descriptor(::open((folder_ / lock_file).c_str(), O_RDWR | O_CLOEXEC));
    if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) return;
    if (std::ranges::any_of(stores_in(folder_), has_checkpoint)) {
      remark("troth: the same command will resume from the checkpoint in {}\n", folder_.string());
      return;
    }
  }
  remove_run(folder_, lock_);
  if (ending_ == "done" || ending_ == "cancelled") {
    for (auto& [run, lock] : abandoned_beside(folder_)) remove_run(run, lock);
  }
  ::rmdir(folder_.parent_path().c_str());
}

Json LastingCheckpoints::settings() const {
  return {{"checkpoint_dir", folder_}, {"leaves_checkpoints", true}};
}

void LastingCheckpoints::adopt(Parcel& parcel) const {
  auto abandoned = abandoned_beside(folder_);
  std::vector<Holding> holdings;
  for (const auto& [run, lock] : abandoned) {
    for (const fs::path& store : stores_in(run)) holdings.push_back({store, run.filename()});
  }
  if (const std::optional<Found> found = newest_checkpoint(holdings)) {
    deal_out(*found, stores_in(folder_), parcel.submission.id);
    parcel.resumption = found->resumption;
    remark("troth: resuming from the checkpoint of an earlier allocation; to start afresh, delete {}\n",
           folder_.parent_path().string());
    // The job may fail only because this allocation is too small, so its source stays until the job is done.
    for (const auto& [domain, held] : found->parts) abandoned.erase(held.run);
  }
  for (auto& [run, lock] : abandoned) remove_run(run, lock);
}

}  // namespace troth::cli
