#include "keeper/node/checkpoint_copier.hpp"

#include <algorithm>
#include <future>

#include "keeper/node/partner.hpp"
#include "keeper/node/phases.hpp"

namespace troth::keeper {

using Purpose = FileStreams::Purpose;

struct CheckpointCopier::State : std::enable_shared_from_this<State> {
  using Parts = std::vector<SavedPart>;
  using Partners = std::vector<std::shared_ptr<Partner>>;

  // A cut waits for less than this.
  static constexpr std::uint64_t least_repair_bytes = std::uint64_t{1} << 20;

  State(Machine& its_machine, Charge its_charge) : machine(its_machine), charge(std::move(its_charge)) {}

  Machine& machine;
  const Charge charge;
  const std::shared_ptr<CopyPace> pace = std::make_shared<CopyPace>();

  std::mutex turn;                            // held while parts are secured, and guards these three
  std::map<std::uint32_t, FileSizes> synced;  // the files of each domain's last part
  FileSizes inherited;
  Parts gathered;  // of a cut that some domain has yet to save

  std::mutex mutex;  // guards the rest, and is never held for long
  Partners partners;
  std::size_t wanted = charge.wanted;
  std::map<std::shared_ptr<Partner>, bool> repairs;  // whether it is still behind; none has a second
  Parts committed;
  Parts latest;  // one cut's, whole

  // Requires: the mutex.
  [[nodiscard]] bool is_behind(const std::shared_ptr<Partner>& partner) const {
    return repairs.contains(partner) && repairs.at(partner);
  }

  void use_partners(const Names& addresses) {
    Partners before = std::exchange(partners, {});
    for (const std::string& address : addresses) {
      const auto old = std::ranges::find(before, address, &Partner::address);
      partners.push_back(old != before.end()
                             ? *old
                             : std::make_shared<Partner>(machine, charge.job, charge.token, address, pace));
      std::erase(before, partners.back());
    }
    for (const std::shared_ptr<Partner>& partner : before) partner->cancel();
  }

  void inherit(const Parts& of_checkpoint, const Parts& loaded, const FileSizes& newest) {
    {
      const std::lock_guard lock(mutex);
      committed = of_checkpoint;
      latest = loaded;
    }
    Parts all = of_checkpoint;
    const bool are_same = !all.empty() && !loaded.empty() &&
                          all.front().is_of({.epoch = loaded.front().epoch, .token = loaded.front().token});
    if (!are_same) all.insert(all.end(), loaded.begin(), loaded.end());
    if (all.empty()) return;
    for (const SavedPart& part : all) inherited.insert(part.files.begin(), part.files.end());
    for (const auto& [name, bytes] : newest) inherited.erase(name);
    (void)copy(of_checkpoint);
    if (!are_same) (void)copy(loaded);
  }

  // Returns whether they are young.
  bool secure(Parts parts, const Action& on_synced) {
    CheckpointStore& store = machine.checkpoints;
    const std::string& job = charge.job;
    Phases phases;
    FileSizes known = inherited;
    for (const auto& [domain, files] : synced) known.insert(files.begin(), files.end());
    std::future<void> files_on_disk =
        std::async(std::launch::async, [&, parts] { store.sync_files(job, parts, known); });
    store.measure(job, parts);
    store.add(job, charge.token, parts);
    std::uint64_t bytes = 0;
    for (const SavedPart& part : parts) bytes += total_bytes(part.files);
    phases.end("listing", bytes);
    std::future<void> all_on_disk = std::async(std::launch::async, [&] {
      store.sync_indexes(job, parts);
      if (synced.empty()) store.sync_folders(job);
      files_on_disk.get();
      on_synced();
    });
    gather(parts);
    const bool is_young = !copy(parts);
    phases.end("copying");
    all_on_disk.get();
    phases.end("syncing");
    for (const SavedPart& part : parts) synced[part.domain] = part.files;
    if (is_young) log(fmt::format("cut {} is young", parts.front().epoch), phases);
    return is_young;
  }

  void log(const std::string& what, const Phases& phases) const {
    log_line(fmt::format("job {}: attempt {}: {}: {}", charge.job, charge.attempt, what, phases.text()));
  }

  void gather(const Parts& parts) {
    if (!gathered.empty() && gathered.front().epoch != parts.front().epoch) gathered.clear();
    gathered.insert(gathered.end(), parts.begin(), parts.end());
    const std::lock_guard lock(mutex);
    if (gathered.size() == charge.domains) latest = std::exchange(gathered, {});
  }

  // Returns false if a partner is left out, being behind.
  bool copy(const Parts& parts) {
    if (parts.empty()) return true;
    std::unique_lock lock(mutex);
    const Partners all = partners;
    const std::size_t most = wanted;
    lock.unlock();
    std::size_t taken = 0;
    bool is_copied = true;
    std::string refusal;
    for (auto next = all.begin(); next != all.end() && taken < most; ++next) {
      try {
        is_copied = send(*next, parts) && is_copied;
        // Stay with this one, which has the files that later parts reuse.
        const std::lock_guard held(mutex);
        if (const auto own = std::ranges::find(partners, *next);
            own != partners.end() && taken < partners.size())
          std::swap(partners[taken], *own);
        ++taken;
      } catch (const std::system_error&) {
        throw;  // this machine's own trouble, such as a part that was abandoned and deleted meanwhile
      } catch (const DamagedFile&) {
        throw;
      } catch (const std::exception& error) {
        refusal = error.what();
      }
    }
    if (taken == 0 && most != 0) throw std::runtime_error("no second machine took a copy: " + refusal);
    return is_copied;
  }

  bool send(const std::shared_ptr<Partner>& partner, const Parts& parts) {
    std::unique_lock lock(mutex);
    if (is_behind(partner)) return false;
    const bool may_fall_behind = charge.on_caught_up && !repairs.contains(partner);
    lock.unlock();
    const auto needs_repair = [&](FileSizes lacking) {
      std::erase_if(lacking, [this](const auto& file) { return !inherited.contains(file.first); });
      return may_fall_behind && total_bytes(lacking) >= least_repair_bytes;
    };
    if (partner->send(parts, needs_repair)) return true;
    // Before a young cut lets it delete the files that it has already.
    (void)hold(partner);
    lock.lock();
    in_background([self = shared_from_this(), partner] { self->repair(partner); });
    repairs[partner] = true;
    return false;
  }

  // Returns the files that it lacks.
  SavedPart hold(const std::shared_ptr<Partner>& partner) {
    std::unique_lock lock(mutex);
    SavedPart piece{.attempt = charge.attempt, .machine = machine.self.name};
    for (const Parts* const parts : {&committed, &latest}) {
      for (const SavedPart& part : *parts) piece.files.insert(part.files.begin(), part.files.end());
    }
    lock.unlock();
    piece.files = partner->hold(piece);
    return piece;
  }

  void repair(const std::shared_ptr<Partner>& partner) {
    Phases phases;
    const auto end = [&](std::string_view phase) { phases.end(phase, partner->streams().take_sent_bytes()); };
    std::string outcome = "has caught up";
    { const std::lock_guard until_all_are_asked(turn); }
    std::unique_lock lock(mutex);
    Parts unsent = committed;
    lock.unlock();
    try {
      try {
        if (!unsent.empty()) partner->send(unsent);
      } catch (const std::system_error&) {
        (void)0;  // a newer cut has been committed, and this one deleted
      }
      unsent.clear();
      end("the checkpoint");
      for (std::uint64_t most = UINT64_MAX;;) {
        const SavedPart piece = hold(partner);
        const std::uint64_t bytes = total_bytes(piece.files);
        if (bytes < least_repair_bytes || bytes > std::exchange(most, bytes / 4 * 3)) break;
        partner->streams().add(piece, Purpose::repair);
        partner->streams().wait();
        end("later files");
      }
    } catch (const std::exception&) {
      // If the trouble lasts, copy() meets it too, and turns to another partner.
      outcome = "was broken off";
      end("unfinished");
    }
    const std::lock_guard held(turn);
    lock.lock();
    repairs[partner] = false;
    const Parts last = latest;
    lock.unlock();
    for (const Parts& parts : {unsent, last, gathered}) {
      try {
        if (copy(parts) && !parts.empty() && parts.front().token == charge.token)
          charge.on_caught_up(parts.front().epoch);
      } catch (const std::exception&) {
        continue;  // the next cut will say what is wrong
      }
    }
    end("the rest");
    log(fmt::format("the repair on {} {}", partner->address(), outcome), phases);
  }
};

CheckpointCopier::CheckpointCopier(Machine& machine, Charge charge)
    : state_(std::make_shared<State>(machine, std::move(charge))) {
  state_->use_partners(state_->charge.partners);
}

CheckpointCopier::~CheckpointCopier() {
  const std::lock_guard lock(state_->mutex);
  state_->use_partners({});
}

void CheckpointCopier::use_partners(const Names& partners) {
  const std::lock_guard lock(state_->mutex);
  state_->use_partners(partners);
  state_->wanted = partners.size();
}

void CheckpointCopier::inherit(std::vector<SavedPart> committed, std::vector<SavedPart> loaded,
                               FileSizes newest) {
  queue_.post([state = state_, committed = std::move(committed), loaded = std::move(loaded),
               newest = std::move(newest)] {
    const std::lock_guard held(state->turn);
    try {
      state->inherit(committed, loaded, newest);
    } catch (const std::exception&) {
      return;  // the first cut will say what is wrong
    }
  });
}

void CheckpointCopier::begin(const SavedPart& piece) {
  disk_queue_.post([&store = state_->machine.checkpoints, job = state_->charge.job, files = piece.files] {
    try {
      for (const auto& [name, bytes] : files) store.begin_sync(job, name);
    } catch (const std::system_error&) {
      return;  // the node gave the part up, or else secure() will say what is wrong
    }
  });
  const std::lock_guard lock(state_->mutex);
  for (std::size_t next = 0; next < std::min(state_->wanted, state_->partners.size()); ++next) {
    if (const std::shared_ptr<Partner>& partner = state_->partners[next]; !state_->is_behind(partner))
      partner->streams().add(piece, Purpose::cut);
  }
}

void CheckpointCopier::follow(const Signal& signal) { state_->pace->hurries = signal.paused; }

void CheckpointCopier::secure(std::vector<SavedPart> parts, Action on_synced,
                              std::function<void(Outcome)> then) {
  queue_.post(
      [state = state_, parts = std::move(parts), on_synced = std::move(on_synced), then = std::move(then)] {
        const std::lock_guard held(state->turn);
        try {
          then({.is_young = state->secure(parts, on_synced)});
        } catch (const std::exception& error) {
          then({error.what(), dynamic_cast<const DamagedFile*>(&error) != nullptr});
        }
      });
}

}  // namespace troth::keeper
