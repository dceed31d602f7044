#include "folder/disk_gauge.hpp"

#include <algorithm>
#include <cmath>

#include "control/policy.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr double far_slower = 5;
// A disk lags if it has been waited for during `patience` of the last `window`.
constexpr Duration window = 15s;
constexpr Duration patience = 12s;
constexpr Duration present = 3s;
constexpr Duration sync_patience = 40s;
constexpr std::uint64_t least_bytes_a_second = 5 << 20;

Duration deadline_for(std::uint64_t bytes) {
  return sync_patience + std::chrono::seconds(bytes / least_bytes_a_second);
}

double seconds_in(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

DiskWork DiskWork::at(const DiskPace& pace) {
  constexpr std::uint64_t file_bytes = 8 << 20;
  if (pace.fails) return {.seconds = HUGE_VAL};
  if (pace.bytes_a_second == 0) return {pace.sync_seconds, 1, 0};
  return {pace.sync_seconds + file_bytes / pace.bytes_a_second, 1, file_bytes};
}

bool DiskWork::is_far_slower_than(const DiskPace& pace) const {
  if (pace.fails || (bytes > 0 && pace.bytes_a_second == 0)) return false;
  const double syncing = static_cast<double>(syncs) * std::max(pace.sync_seconds, ordinary_pace.sync_seconds);
  const double writing =
      bytes == 0 ? 0
                 : static_cast<double>(bytes) / std::min(pace.bytes_a_second, ordinary_pace.bytes_a_second);
  return seconds > far_slower * (syncing + writing);
}

bool DiskWork::is_far_slower_than_most(const std::vector<DiskPace>& paces) const {
  return 2 * std::ranges::count_if(paces, [this](const DiskPace& pace) { return is_far_slower_than(pace); }) >
         std::ssize(paces);
}

DiskGauge::Ticket DiskGauge::begin(std::uint64_t bytes) {
  return calls_.insert(calls_.end(), {ticked_, bytes});
}

void DiskGauge::end(Ticket call) {
  ++latest_.syncs;
  latest_.bytes += call->bytes;
  calls_.erase(call);
  silence_ = {};
}

void DiskGauge::tick(std::optional<std::uint64_t> moved) {
  ticked_ += tick_period;
  Sample sample = std::exchange(latest_, {});
  sample.waits = !calls_.empty();
  // The device's count is the truth. A file may have been written long before its sync, and a sync may wait
  // behind what others write.
  const bool is_counted = moved && moved_ && *moved >= *moved_;
  if (is_counted) sample.bytes = *moved - *moved_;
  if (moved && !is_counted) sample.bytes = 0;
  moved_ = moved;
  silence_ = sample.waits && !(is_counted && sample.bytes > 0) ? silence_ + tick_period : Duration();

  samples_.push_back(sample);
  waited_ticks_ += sample.waits ? 1 : 0;
  if (std::ssize(samples_) <= window / tick_period) return;
  waited_ticks_ -= samples_.front().waits ? 1 : 0;
  samples_.pop_front();
}

std::uint64_t DiskGauge::awaited_bytes() const {
  std::uint64_t bytes = 0;
  for (const Call& call : calls_) bytes += call.bytes;
  return moved_ ? 0 : bytes;
}

std::optional<DiskWork> DiskGauge::slow_work_of_last(Duration time, Duration least) const {
  DiskWork work{0, 1, awaited_bytes() / static_cast<std::uint64_t>(window / time)};
  Duration waited{};
  for (auto sample = samples_.rbegin(); sample != samples_.rend() && time > 0s;
       ++sample, time -= tick_period) {
    if (!sample->waits) continue;
    waited += tick_period;
    work.syncs += sample->syncs;
    work.bytes += sample->bytes;
  }
  work.seconds = seconds_in(waited);
  return waited >= least && work.is_far_slower_than(ordinary_pace) ? std::optional(work) : std::nullopt;
}

bool DiskGauge::has_lately_been_slow() const { return slow_work_of_last(window, patience / 2).has_value(); }

std::optional<DiskWork> DiskGauge::lag() const {
  if (calls_.empty()) return std::nullopt;
  // Other disks are tried as they are now, so this one must still be slow.
  if (const auto work = slow_work_of_last(window, patience); work && slow_work_of_last(present, present / 2))
    return work;
  // The device may be busy for others, while the keeper's own file system stands still.
  const auto is_overdue = [this](const Call& call) {
    return ticked_ > call.began + deadline_for(call.bytes);
  };
  const auto overdue = std::ranges::find_if(calls_, is_overdue);
  if (overdue == calls_.end()) return std::nullopt;
  return DiskWork{seconds_in(ticked_ - overdue->began), 1, overdue->bytes};
}

bool DiskGauge::seems_silent() const { return silence_ >= patience; }

bool DiskGauge::is_silent() const { return moved_ && seems_silent(); }

bool DiskGauge::is_dead() const { return silence_ > deadline_for(awaited_bytes()); }

}  // namespace troth::keeper
