#include "keeper/rules/silence_record.hpp"

#include <algorithm>
#include <cmath>

namespace troth::keeper {

namespace {

constexpr std::size_t shown_pauses = 16;

double rounded_seconds(std::chrono::duration<double> time) { return std::round(time.count() * 100) / 100; }

}  // namespace

void SilenceRecord::watch(Duration time, std::size_t machines) {
  if (machines == 0) return;
  watched_ += time;
  most_limit_ = rules_.most_limit + spare_ticks(allowance_for(machines)) * tick_period;
  machine_time_ += time * static_cast<double>(machines);
  while (!pauses_.empty() && pauses_.front().at + rules_.memory < watched_) pauses_.pop_front();
  while (!losses_.empty() && losses_.front().at + rules_.memory < watched_) losses_.pop_front();
  limit_ = find_limit();
}

void SilenceRecord::note_pause(const std::string& machine, Duration length) {
  if (pauses_.empty() || watched_ >= pauses_.back().at + rules_.one_pause) {
    pauses_.push_back({watched_, length, machine});
  } else if (Pause& last = pauses_.back(); length > last.length) {
    last = {last.at, length, machine};
  }
  limit_ = find_limit();
}

void SilenceRecord::note_loss(bool was_silent) {
  if (losses_.size() == rules_.most_losses) losses_.pop_front();
  losses_.push_back({watched_, was_silent});
  limit_ = find_limit();
}

std::size_t SilenceRecord::most_at_once(std::size_t machines) const {
  return std::clamp<std::size_t>(machines / 4, 1, rules_.most_at_once);
}

std::size_t SilenceRecord::count_silent_losses() const {
  return static_cast<std::size_t>(std::ranges::count_if(losses_, &Loss::was_silent));
}

std::vector<SilenceRecord::Pause> SilenceRecord::longest_pauses(std::size_t most) const {
  std::vector<Pause> longest(std::min(most, pauses_.size()));
  std::ranges::partial_sort_copy(pauses_, longest, std::greater(), &Pause::length, &Pause::length);
  return longest;
}

std::optional<Duration> SilenceRecord::find_limit() const {
  const std::size_t losses = count_silent_losses();
  if (watched_ < rules_.least_watched || (losses == 0 && machine_time_ < rules_.least_machine_time))
    return std::nullopt;
  const std::size_t forgiven = losses / rules_.losses_for_a_pause;
  if (pauses_.size() <= forgiven) return rules_.least_limit;
  const Duration lateness = longest_pauses(forgiven + 1).back().length - tick_period;
  const double margin = losses == 0 ? rules_.margin : rules_.margin_after_loss;
  const Duration limit = tick_period + std::chrono::round<Duration>(margin * lateness);
  if (limit > most_limit_) return std::nullopt;
  return std::max<Duration>(limit, rules_.least_limit);
}

Json SilenceRecord::summary() const {
  Json longest = Json::array();
  for (const Pause& pause : longest_pauses(shown_pauses)) {
    longest.push_back({{"machine", pause.machine},
                       {"seconds", rounded_seconds(pause.length)},
                       {"at", rounded_seconds(pause.at)}});
  }
  return {{"limit_seconds", limit_ ? Json(rounded_seconds(*limit_)) : Json()},
          {"watched_seconds", rounded_seconds(watched_)},
          {"machine_seconds", rounded_seconds(machine_time_)},
          {"pauses", pauses_.size()},
          {"longest_pauses", longest},
          {"losses", losses_.size()},
          {"silent_losses", count_silent_losses()}};
}

}  // namespace troth::keeper
