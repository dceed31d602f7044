// Notices that a machine's disk has hung, failed or become slow, which its keeper would otherwise never show:
// the loop goes on answering, while whatever waits for the disk waits for ever.
//
// Every sync of the process is timed here, and so is a probe that syncs. Any other call that waits for a
// disk, in a node too, waits for the queue or the journal that the probe waits for. A disk that lags is
// *behind* if most of a few other machines' would be far quicker, and stays so until a trial shows otherwise.
// So when all disks are slow, none is.
#pragma once

#include <mutex>

#include "control/loop.hpp"
#include "folder/disk_gauge.hpp"

namespace troth::keeper {

// Thread-safe. It must live as long as the process.
class DiskWatch final : private SyncObserver {
 public:
  struct Others {
    // Has a few machines try their folder of that number, and returns the answers. None if there is nobody to
    // ask. It blocks.
    std::function<std::optional<std::vector<DiskPace>>(std::size_t folder)> ask;
    std::size_t keepers_on_host = 1;
  };
  // These two are called once, in this order.
  void compare_with(Others others) { others_ = std::move(others); }
  void start(const std::vector<fs::path>& folders);
  // Call it every tick.
  void tick();

  // For another machine's comparison. It blocks.
  [[nodiscard]] DiskPace pace_of(std::size_t folder);

  // These two give "" or what is wrong. With a fault the machine can do no work. With slowness it can, and
  // the coordinator leaves it out unless it is needed.
  [[nodiscard]] std::string fault() const;
  [[nodiscard]] std::string slowness() const;
  void note_left_out(bool is_left_out) { is_left_out_ = is_left_out; }
  // "" or why others should not wait for this machine's disk.
  [[nodiscard]] std::string obstacle() const;

 private:
  struct Disk {
    fs::path folder;
    dev_t device = 0;
    DiskGauge gauge;  // unused if an earlier folder is on the same device
    std::string error;
    std::optional<Duration> unseen_for;     // the probe asks what the folder is, which no slow disk holds up
    std::optional<Duration> failing_since;  // its writes have, with no trial passed since
    bool is_on_trial = false;
    std::optional<std::pair<Duration, DiskPace>> tried;

    bool is_being_judged = false;
    Duration next_judgement{};
    Duration quiet_until{};    // in the log
    bool is_alone = false;     // it lags, and there is no other to compare it with
    Duration suspect_until{};  // it has been found behind once
    bool is_behind = false;
    bool has_hung = false;    // since it fell behind
    Duration behind_until{};  // at least
    Duration next_stay{};     // behind, should it relapse soon

    [[nodiscard]] bool hangs() const;
  };

  int watch_sync(int descriptor, int (*sync)(int)) override;
  void probe(Disk& disk, bool syncs);
  // None if another is under way.
  std::optional<DiskPace> hold_trial(Disk& disk);
  void judge(std::size_t folder);
  // These three require the mutex.
  [[nodiscard]] Disk* first_on(dev_t device);
  [[nodiscard]] bool keeps_failing(const Disk& disk) const;
  void conclude(Disk& disk, bool is_behind);

  Others others_;
  std::atomic<bool> is_left_out_ = false;
  mutable std::mutex mutex_;
  // These are guarded by mutex_, but for the disks' folders.
  Duration ticked_{};
  std::deque<Disk> disks_;
};

}  // namespace troth::keeper
