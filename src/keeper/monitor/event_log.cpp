#include "keeper/monitor/event_log.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/text.hpp"

namespace troth::keeper {

namespace {

constexpr double span_seconds = 0.8;
constexpr double longest_tick_seconds = 1;  // a longer gap between two loads is time in which nothing ran
constexpr double crowd_seconds = 2;         // machines that do the same within this make one event
constexpr std::size_t max_absences = 32;
constexpr std::size_t max_subjects = 4;
constexpr std::size_t max_text_bytes = 300;

double to_milliseconds(double seconds) { return std::round(seconds * 1000) / 1000; }

}  // namespace

void EventLog::Past::include(Past other) {
  if (other.missed.size() > missed.size()) missed = std::move(other.missed);
  for (const auto& [end, heard] : other.heard_until) heard_until[end] = std::max(heard_until[end], heard);
  if (other.since == 0 || (since != 0 && since <= other.since)) return;
  since = other.since;
  events = std::move(other.events);
  spans = std::move(other.spans);
}

void EventLog::note_entry(const std::string& key, const Json* value, double at) {
  const std::string name = key.substr(key.find('/') + 1);
  if (key.starts_with(member_prefix)) note_member(name, value, at);
  if (key == departures_key && value != nullptr) note_departures(*value, at);
  if (key.starts_with(order_prefix)) note_order(name, value, at);
  if (key.starts_with(signal_prefix) && value != nullptr) note_signal(name, *value);
  if (key.starts_with(crew_prefix))
    note_crew(name, value != nullptr ? value->at("leaving") : Json::object(), at);
}

// When this keeper last heard a coordinator, if it is only now hearing one again; or 0.
double EventLog::away_since(double at) const {
  if (at > heard_at_ + crowd_seconds) return heard_at_;
  return !absences_.empty() && at < absences_.back().second + longest_tick_seconds ? absences_.back().first
                                                                                   : 0;
}

void EventLog::note_member(const std::string& name, const Json* value, double at) {
  if (value == nullptr) return;  // a new coordinator lists it again, and that is no news
  const Presence after = *value;
  unseen_.try_emplace(name, away_since(at));
  // A new coordinator suspects everybody for a moment.
  if (after.state == "suspect") {
    members_.try_emplace(name, after);
    return;
  }
  const Presence before = std::exchange(members_[name], after);
  const double since = unseen_.extract(name).mapped();
  if (before.state == "suspect") return;  // it was there before this keeper
  if (after.state == "down") {
    const bool drained = has_drained(name);
    if (before.state == "up")
      add({at, drained ? "drain" : "down", {name}, 1, drained ? "drained and stopped" : "went down", since});
  } else if (before.state != "up") {
    add({at, "up", {name}, 1, before.state.empty() ? "joined" : "came back"});
  } else if (before.boot != after.boot) {
    add({at, "down", {name}, 1, "restarted", since});
  }
}

void EventLog::note_departures(const Json& leavers, double at) {
  for (const auto& [name, leaver] : leavers.get<std::map<std::string, Leaver>>()) {
    if (leaver.stage != Leaver::Stage::draining && !leaver.may_stop()) continue;
    Leaver& known = noticed_[name];
    if (known.boot != leaver.boot) add({at, "drain", {name}, 1, "had notice"});
    if (known.boot != leaver.boot || leaver.may_stop()) known = leaver;
  }
}

bool EventLog::has_drained(const std::string& name) const {
  const auto leaver = noticed_.find(name);
  return leaver != noticed_.end() && leaver->second.stage == Leaver::Stage::drained &&
         leaver->second.boot == members_.at(name).boot;
}

void EventLog::note_order(const std::string& id, const Json* value, double at) {
  if (value == nullptr) {
    jobs_.erase(id);
    return;
  }
  // An order names every machine, so it is not copied whole.
  const std::string token = value->at("token");
  if (std::exchange(jobs_[id].token, token) == token) return;
  const std::uint32_t attempt = value->at("attempt").get<std::uint32_t>() - value->value("narrowings", 0U);
  if (const std::uint32_t working = value->at("working"); working > 0) {
    // Only its trunk has moved, so to a client it has not stopped.
    if (std::exchange(jobs_[id].attempt, attempt) == attempt && attempt != value->at("attempt")) {
      std::erase_if(events_, [&, stop = fmt::format("attempt {} stopped", attempt)](const Event& event) {
        return event.kind == "attempt" && event.subjects == Names{id} && event.text.starts_with(stop);
      });
      return;
    }
    const std::uint32_t machines = std::max(working, value->value("job_width", 1U));
    add({at,
         "attempt",
         {id},
         1,
         fmt::format("attempt {} began on {} machine{}", attempt, machines, machines == 1 ? "" : "s")});
  } else if (const std::string reason = value->value("stopped_because", ""); !reason.empty()) {
    add({at,
         value->value("gave_way", false) ? "attempt" : "stop",
         {id},
         1,
         fmt::format("attempt {} stopped: {}", std::max(attempt, jobs_[id].attempt),
                     clip(reason, max_text_bytes))});
  }
}

void EventLog::note_signal(const std::string& id, const Signal& signal) {
  const auto job = jobs_.find(id);
  if (job == jobs_.end() || signal.committed.attempt != signal.attempt) return;
  const bool is_new = std::exchange(job->second.committed, signal.committed) != signal.committed;
  if (is_new && has_begun()) ++unplaced_checkpoints_;
}

// Groups give up machines with no change of attempt.
void EventLog::note_crew(const std::string& id, const Json& leaving, double at) {
  const auto job = jobs_.find(id);
  if (job == jobs_.end()) return;
  const std::set<std::string> before = std::exchange(job->second.yielding, {});
  Names names;
  for (const auto& [name, why] : leaving.get<std::map<std::string, Leave>>()) {
    if (why != Leave::yield) continue;
    job->second.yielding.insert(name);
    if (!before.contains(name)) names.push_back(name);
  }
  if (names.empty()) return;
  const std::string where = names.size() > max_subjects ? fmt::format("{} machines", names.size())
                                                        : fmt::format("{}", fmt::join(names, ", "));
  add({at, "attempt", {id}, 1, "its groups give way on " + where});
}

void EventLog::note_coordinator(const std::string& name, std::uint64_t term, double at) {
  if (std::exchange(term_, term) != term) add({at, "coordinator", {name}, 1, "became the coordinator"});
  if (!has_begun()) since_ = own_since_ = heard_at_ = at;
  if (at > heard_at_ + crowd_seconds) absences_.emplace_back(heard_at_, at);
  if (absences_.size() > max_absences) absences_.erase(absences_.begin());
  heard_at_ = at;
}

void EventLog::add(Event event) {
  if (!has_begun()) return;
  const bool of_machine = event.kind == "down" || event.kind == "up";
  for (auto earlier = events_.rbegin();
       of_machine && earlier != events_.rend() && earlier->at > event.at - crowd_seconds; ++earlier) {
    if (earlier->text != event.text) continue;
    if (earlier->count++ < max_subjects) earlier->subjects.push_back(event.subjects.front());
    return;
  }
  events_.push_back(std::move(event));
  if (events_.size() > max_events) drop_an_event();
}

// A stream of short jobs must not push out the failures.
void EventLog::drop_an_event() {
  const auto older_half = events_.begin() + max_events / 2;
  const auto routine = std::ranges::find(events_.begin(), older_half, "attempt", &Event::kind);
  events_.erase(routine != older_half ? routine : events_.begin());
}

// When this keeper had last heard a coordinator, shortly before `time`; or 0.
double EventLog::heard_until(double time) const {
  const double before = time - crowd_seconds;
  if (!has_begun() || own_since_ > before) return 0;
  const auto away = std::ranges::upper_bound(absences_, before, {}, &Absences::value_type::second);
  return std::min(away != absences_.end() ? away->first : heard_at_, time);
}

EventLog::Past EventLog::before(double time, const Absences& absences) const {
  Past past;
  for (const auto& [from, to] : absences) past.heard_until[to] = heard_until(to);
  std::ranges::copy_if(events_, std::back_inserter(past.missed), [&](const Event& event) {
    return std::ranges::any_of(
        absences, [&](const auto& away) { return event.at > away.first && event.at < away.second; });
  });
  // Keepers that started together differ by a moment, in which nothing happened.
  if (!has_begun() || since_ > time - crowd_seconds) return past;
  past.since = since_;
  std::ranges::copy_if(events_, std::back_inserter(past.events),
                       [&](const Event& event) { return event.earliest() < time; });
  std::ranges::copy_if(spans_, std::back_inserter(past.spans),
                       [&](const Span& span) { return span.to < time; });
  return past;
}

// On its return a keeper notes some of what it missed, but late.
void EventLog::fill_absences(const std::vector<Event>& missed) {
  for (const Event& event : missed) {
    const auto away =
        std::ranges::find_if(absences_, [&](const auto& each) { return event.at < each.second; });
    if (away == absences_.end()) continue;
    std::erase_if(events_, [&](const Event& own) {
      return own.text == event.text && own.subjects == event.subjects && own.at > event.at - crowd_seconds &&
             own.at < away->second + crowd_seconds;
    });
    events_.insert(std::ranges::upper_bound(events_, event.at, {}, &Event::at), event);
    if (events_.size() > max_events) drop_an_event();
  }
}

void EventLog::inherit(Past past) {
  fill_absences(past.missed);
  outages_.clear();
  for (const auto& [to, heard] : past.heard_until) {
    if (heard > 0 && to > heard + crowd_seconds) outages_.emplace_back(heard, to);
  }
  if (past.since == 0 || past.since > since_) return;
  std::erase_if(past.events, [&](const Event& event) { return event.earliest() >= own_since_; });
  std::erase_if(past.spans, [&](const Span& span) { return span.to >= own_since_; });
  std::erase_if(events_, [&](const Event& event) { return event.earliest() < own_since_; });
  std::erase_if(spans_, [&](const Span& span) { return span.to < own_since_; });
  since_ = past.since;
  events_.insert(events_.begin(), past.events.begin(), past.events.end());
  spans_.insert(spans_.begin(), past.spans.begin(), past.spans.end());
  while (events_.size() > max_events) drop_an_event();
  while (spans_.size() > max_spans) merge_two_spans();
}

void EventLog::note_load(double task_rate, std::uint64_t memory_bytes, double at) {
  // The clock may have been set back.
  while (!spans_.empty() && spans_.back().to > at) spans_.pop_back();
  if (spans_.empty() || at > spans_.back().to + longest_tick_seconds) {
    spans_.push_back({at, at});
  } else if (spans_.back().to > spans_.back().from + span_seconds) {
    spans_.push_back({spans_.back().to, spans_.back().to});
  }
  Span& span = spans_.back();
  span.tasks += task_rate * (at - std::exchange(span.to, at));
  span.memory_bytes = std::max(span.memory_bytes, memory_bytes);
  span.checkpoints += std::exchange(unplaced_checkpoints_, 0);
  if (spans_.size() > max_spans) merge_two_spans();
}

// The pair that is shortest for its age, so that a chart of any last stretch has about as many points.
void EventLog::merge_two_spans() {
  const auto coarseness = [&](std::size_t first) {
    return (spans_[first + 1].to - spans_[first].from) / (spans_.back().to - spans_[first + 1].to + 1);
  };
  std::size_t best = 0;
  for (std::size_t first = 1; first + 2 < spans_.size(); ++first) {
    if (coarseness(first) < coarseness(best)) best = first;
  }
  Span& span = spans_[best];
  const Span& next = spans_[best + 1];
  span = {span.from, next.to, span.tasks + next.tasks, std::max(span.memory_bytes, next.memory_bytes),
          span.checkpoints + next.checkpoints};
  spans_.erase(spans_.begin() + static_cast<std::ptrdiff_t>(best) + 1);
}

Json EventLog::to_json() const {
  Json spans = Json::array();
  for (const Span& span : spans_) {
    const double rate = span.to > span.from ? span.tasks / (span.to - span.from) : 0;
    spans.push_back({to_milliseconds(span.from), to_milliseconds(span.to), std::llround(rate),
                     span.memory_bytes, span.checkpoints});
  }
  Names drained;
  for (const auto& [name, member] : members_) {
    if (has_drained(name)) drained.push_back(name);
  }
  return {
      {"since", since_}, {"events", events_}, {"outages", outages_}, {"drained", drained}, {"spans", spans}};
}

}  // namespace troth::keeper
