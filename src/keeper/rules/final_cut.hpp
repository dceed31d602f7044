// How an attempt gives way: it is paused, cuts a checkpoint that has all its work, and stops once that is
// committed. Nothing here touches a clock.
//
// A cut may never come, as behind a full disk. When its patience is over, an attempt that must go stops all
// the same. Any other goes on, and stops at its next checkpoint.
#pragma once

#include <optional>
#include <string>

#include "base/clock.hpp"

namespace troth::keeper {

// That an attempt give way.
struct Demand {
  std::string reason;
  Duration delay{};                  // for which it must stand before anything is done
  std::optional<Duration> patience;  // by default, for as long as the work that is at stake took
  bool forced = true;
  bool awaits_tasks = false;    // a cut that passed a running task will not do
  bool keeps_machines = false;  // so a young cut will do
};

class FinalCut {
 public:
  static constexpr Duration longest_patience = std::chrono::seconds(30);

  struct Facts {
    Instant now;
    bool has_worked = false;  // it has run tasks, or may have
    bool saves = true;
    Duration at_stake{};             // since its last checkpoint
    std::int64_t settled_epoch = 0;  // the last that was recorded or abandoned
  };
  enum class Step { go_on, pause, stop };

  // `demand` is null while there is none. It may be another at each call.
  [[nodiscard]] Step decide(const Demand* demand, const Facts& facts);
  // Whether the attempt should stop now that `epoch` is committed. `final_epoch` is the Tally's.
  [[nodiscard]] bool ends_with(std::int64_t epoch, std::int64_t final_epoch) const;

 private:
  std::optional<Instant> asked_at_;
  std::optional<Instant> began_;
  Instant stops_at_ = Instant::max();
  std::int64_t settled_before_ = 0;
  std::optional<std::int64_t> first_settled_;     // since it began
  std::optional<std::int64_t> called_off_after_;  // what was settled when the last pause was called off
  bool paused_ = false;
};

}  // namespace troth::keeper
