#include "folder/disk_watch.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "control/policy.hpp"
#include "folder/disk_trial.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr const char* no_answer = "its disk does not answer";
constexpr Duration probe_period = 1s;
constexpr std::size_t probes_a_sync = 2;
constexpr std::size_t most_probing_keepers = 8;  // more on one host sync no more often in all
constexpr Duration judgement_period = 3s;
constexpr Duration suspicion_span = 15s;
constexpr Duration quiet_period = 1min;
constexpr Duration failure_patience = 12s;
// A disk that is quick only in bursts passes every trial, and each return costs jobs a restart.
constexpr Duration least_second_stay = 30s;
constexpr Duration longest_stay = 30min;

dev_t device_of(const fs::path& folder) {
  struct stat status {};
  return ::stat(folder.c_str(), &status) == 0 ? status.st_dev : 0;
}

}  // namespace

bool DiskWatch::Disk::hangs() const {
  return unseen_for > failure_patience || gauge.is_dead() || (gauge.is_silent() && (is_behind || is_alone));
}

void DiskWatch::start(const std::vector<fs::path>& folders) {
  for (const fs::path& folder : folders) {
    Disk disk{.folder = folder, .device = device_of(folder)};
    const std::lock_guard lock(mutex_);
    disks_.push_back(std::move(disk));
  }
  sync_observer = this;
  in_background([this] {
    const std::size_t period = probes_a_sync * (1 + (others_.keepers_on_host - 1) / most_probing_keepers);
    std::size_t round = static_cast<std::size_t>(::getpid());
    for (Instant due = now();; std::this_thread::sleep_until(due)) {
      const bool syncs = ++round % period == 0;
      const Instant began = now();
      for (Disk& disk : disks_) probe(disk, syncs);
      // While syncs are slow, one follows another, so that an idle disk lags too.
      if (syncs && now() > began + probe_period) --round;
      due = began + probe_period;
    }
  });
}

DiskWatch::Disk* DiskWatch::first_on(dev_t device) {
  const auto found = std::ranges::find(disks_, device, &Disk::device);
  return found == disks_.end() ? nullptr : &*found;
}

int DiskWatch::watch_sync(int descriptor, int (*sync)(int)) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return sync(descriptor);
  std::unique_lock lock(mutex_);
  Disk* const disk = first_on(status.st_dev);
  if (disk == nullptr) {
    lock.unlock();
    return sync(descriptor);
  }
  const auto call =
      disk->gauge.begin(S_ISREG(status.st_mode) ? static_cast<std::uint64_t>(status.st_size) : 0);
  lock.unlock();
  const int outcome = sync(descriptor);
  const int cause = errno;
  lock.lock();
  disk->gauge.end(call);
  if (outcome != 0 && cause == EIO && !disk->failing_since) disk->failing_since = ticked_;
  errno = cause;
  return outcome;
}

void DiskWatch::probe(Disk& disk, bool syncs) {
  std::unique_lock lock(mutex_);
  Disk& first = *first_on(disk.device);
  const auto call = first.gauge.begin(0);
  disk.unseen_for = 0s;
  lock.unlock();
  const dev_t device = device_of(disk.folder);
  lock.lock();
  disk.unseen_for.reset();
  lock.unlock();
  std::string error;
  try {
    touch(disk.folder, syncs && &first == &disk);
  } catch (const std::system_error& failure) {
    // A full disk, or a lack of descriptors, has its own remedies.
    if (failure.code() == std::errc::read_only_file_system || failure.code() == std::errc::io_error)
      error = failure.what();
  }
  lock.lock();
  first.gauge.end(call);
  disk.error = error;
  if (device != 0) disk.device = device;
}

void DiskWatch::tick() {
  const std::lock_guard lock(mutex_);
  ticked_ += tick_period;
  for (std::size_t folder = 0; folder < disks_.size(); ++folder) {
    Disk& disk = disks_[folder];
    disk.gauge.tick(disk.gauge.is_in_use() ? bytes_moved_by(disk.device) : std::nullopt);
    if (disk.unseen_for) *disk.unseen_for += tick_period;
    disk.has_hung = disk.has_hung || disk.hangs();
    if (disk.is_being_judged || ticked_ < disk.next_judgement ||
        !(disk.is_behind || disk.failing_since || disk.gauge.lag()))
      continue;
    disk.is_being_judged = true;
    in_background([this, folder, &disk] {
      run_logged([&] { judge(folder); });
      const std::lock_guard again(mutex_);
      disk.is_being_judged = false;
      disk.next_judgement = ticked_ + judgement_period;
    });
  }
}

bool DiskWatch::keeps_failing(const Disk& disk) const {
  return disk.failing_since && ticked_ >= *disk.failing_since + failure_patience;
}

std::optional<DiskPace> DiskWatch::hold_trial(Disk& disk) {
  std::unique_lock lock(mutex_);
  if (std::exchange(disk.is_on_trial, true)) return std::nullopt;
  lock.unlock();
  const DiskPace pace = try_disk(disk.folder);
  lock.lock();
  disk.is_on_trial = false;
  disk.tried = {ticked_, pace};
  if (!pace.fails) disk.failing_since.reset();
  return pace;
}

void DiskWatch::judge(std::size_t folder) {
  std::unique_lock lock(mutex_);
  Disk& disk = disks_.at(folder);
  std::optional<DiskWork> work = disk.gauge.lag();
  lock.unlock();
  if (!work) {
    const std::optional<DiskPace> pace = hold_trial(disk);
    if (!pace) return;
    work = DiskWork::at(*pace);
    lock.lock();
    if (!disk.is_behind && !keeps_failing(disk)) return;
    if (!work->is_far_slower_than(ordinary_pace)) return conclude(disk, false);
    lock.unlock();
  }
  const std::optional<std::vector<DiskPace>> paces = others_.ask(folder);
  lock.lock();
  disk.is_alone = !paces;
  if (paces && paces->empty()) return;
  const bool is_slower = paces && work->is_far_slower_than_most(*paces);
  // A fault that all disks shared may have ended while the others were asked, so it takes two findings.
  const bool was_suspect = ticked_ < disk.suspect_until;
  if (!is_slower && was_suspect && disk.is_behind) return;  // the others may be busy for a moment
  disk.suspect_until = is_slower ? ticked_ + suspicion_span : Duration();
  if (is_slower && !was_suspect && !disk.is_behind && !disk.gauge.seems_silent()) return;
  conclude(disk, is_slower);
  if (paces && !disk.is_behind && ticked_ >= std::exchange(disk.quiet_until, ticked_ + quiet_period))
    log_line(fmt::format("the disk of {} is slow, but so are those of other machines", disk.folder.string()));
}

void DiskWatch::conclude(Disk& disk, bool is_behind) {
  if (is_behind == disk.is_behind || (!is_behind && !disk.has_hung && ticked_ < disk.behind_until)) return;
  disk.is_behind = is_behind;
  log_line(fmt::format("the disk of {} {}", disk.folder.string(),
                       is_behind ? "is far behind those of other machines" : "keeps up again"));
  if (!is_behind) {
    disk.behind_until = ticked_;
    return;
  }
  if (ticked_ > disk.behind_until + longest_stay) disk.next_stay = {};
  disk.has_hung = false;
  disk.behind_until = ticked_ + disk.next_stay;
  disk.next_stay = std::clamp(2 * disk.next_stay, least_second_stay, longest_stay);
}

DiskPace DiskWatch::pace_of(std::size_t folder) {
  constexpr DiskPace no_example{.fails = true};
  std::unique_lock lock(mutex_);
  Disk& disk = *first_on(disks_.at(folder).device);
  if (disk.is_behind || disk.gauge.lag() || disk.gauge.has_lately_been_slow()) return no_example;
  if (disk.tried && (disk.is_on_trial || ticked_ < disk.tried->first + 2 * judgement_period))
    return disk.tried->second;
  lock.unlock();
  if (const std::optional<DiskPace> pace = hold_trial(disk)) return *pace;
  // Several machines may ask at once.
  for (lock.lock(); disk.is_on_trial && !disk.gauge.lag(); lock.lock()) {
    lock.unlock();
    sleep_for(tick_period);
  }
  return disk.is_on_trial ? no_example : disk.tried->second;
}

std::string DiskWatch::fault() const {
  const std::lock_guard lock(mutex_);
  for (const Disk& disk : disks_) {
    if (disk.hangs()) return no_answer;
    if (!disk.error.empty()) return "its disk has failed: " + disk.error;
  }
  return "";
}

std::string DiskWatch::slowness() const {
  const std::lock_guard lock(mutex_);
  const auto behind = std::ranges::find_if(disks_, &Disk::is_behind);
  if (behind == disks_.end()) return "";
  if (behind->gauge.seems_silent()) return no_answer;
  return keeps_failing(*behind) ? "writes to its disk keep failing"
                                : "its disk is far slower than those of other machines";
}

std::string DiskWatch::obstacle() const {
  std::string text = fault();
  return text.empty() && is_left_out_ ? slowness() : text;
}

}  // namespace troth::keeper
