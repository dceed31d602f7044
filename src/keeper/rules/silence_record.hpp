// The pauses that machines have had while jobs ran, the losses of those jobs' machines, and from both, how
// soon a job may do without a machine that has fallen silent. See journal/recovery/quick-give-up.md.
//
// Nothing here touches a clock. The record's time passes only while a job runs, so an idle cluster neither
// earns trust nor forgets.
#pragma once

#include <deque>
#include <optional>

#include "control/policy.hpp"

namespace troth::keeper {

// The board has SilenceRecord::limit() under this, in milliseconds, while there is one.
inline constexpr const char* silence_limit_key = "silence_limit";
// With a machine's name, it is on the board while that suspect is written off. See roster.hpp.
inline constexpr std::string_view written_off_prefix = "written_off/";

// A silence is counted from the last word, so it includes up to one tick_period of health.
struct SilenceRules {
  using Millis = std::chrono::milliseconds;

  // An observer counts its own glances, so one that stood still knows nothing of that time.
  Millis glance{50};
  Millis least_pause{450};
  Millis least_limit{750};
  Millis most_limit{1400};  // the link's own patience is little more, and both grow in a large cluster
  // The limit allows this many times as much lateness as the longest pause had. Until a machine has been
  // lost, haste has gained nothing.
  double margin = 3;
  double margin_after_loss = 1.5;
  // A false alarm costs two restarts and the work since a cut, and a true one gains about a second.
  std::size_t losses_for_a_pause = 4;
  Millis one_pause{1000};  // those that end so close together would have cost one restart
  std::chrono::seconds memory{3600};
  std::size_t most_losses = 1024;
  // There is no limit before this much has been watched. One silent loss does instead of the second.
  std::chrono::seconds least_watched{10};
  std::chrono::seconds least_machine_time{600};
  // If more machines than this are silent together, or than a quarter, the fault may well be the observer's.
  std::size_t most_at_once = 8;
};
inline constexpr SilenceRules silence_rules;

class SilenceRecord {
 public:
  struct Pause {
    Duration at;
    Duration length;
    std::string machine;
  };
  struct Loss {
    Duration at;
    bool was_silent = false;  // otherwise it was found at once, and no limit would have gained anything
  };

  explicit SilenceRecord(const SilenceRules& rules = silence_rules) : rules_(rules) {}

  // For so long, so many machines ran jobs.
  void watch(Duration time, std::size_t machines);
  // A silence that ended before its machine was down. A false alarm is one of these.
  void note_pause(const std::string& machine, Duration length);
  void note_loss(bool was_silent);

  // The silence after which a job may do without a machine, or nothing if it must wait until that is down.
  [[nodiscard]] std::optional<Duration> limit() const { return limit_; }
  // For how many of so many machines that holds at a time.
  [[nodiscard]] std::size_t most_at_once(std::size_t machines) const;

  // The record's present, by which the losses tell their time. They have the oldest first.
  [[nodiscard]] Duration watched() const { return watched_; }
  [[nodiscard]] const std::deque<Loss>& losses() const { return losses_; }
  // As `troth status --json` shows it.
  [[nodiscard]] Json summary() const;

 private:
  [[nodiscard]] std::size_t count_silent_losses() const;
  [[nodiscard]] std::vector<Pause> longest_pauses(std::size_t most) const;
  [[nodiscard]] std::optional<Duration> find_limit() const;

  SilenceRules rules_;
  Duration watched_{};
  Duration most_limit_{};
  std::chrono::duration<double> machine_time_{};
  std::deque<Pause> pauses_;
  std::deque<Loss> losses_;
  std::optional<Duration> limit_;
};

}  // namespace troth::keeper
