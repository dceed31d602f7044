// The cluster's recent history, for the dashboard.
//
// Every keeper writes its own, from the board and the pulse that it is sent anyway. So history costs no
// traffic and no write, and a new coordinator has it already. Its size is bounded: old events are dropped,
// and old spans are merged. Nothing here touches a clock; times are seconds of the Unix clock.
#pragma once

#include <deque>
#include <set>

#include "control/records.hpp"

namespace troth::keeper {

class EventLog {
 public:
  static constexpr std::size_t max_events = 200;
  static constexpr std::size_t max_spans = 600;

  // A stretch of time in which jobs ran.
  struct Span {
    double from = 0;
    double to = 0;
    double tasks = 0;
    std::uint64_t memory_bytes = 0;  // the most
    std::uint32_t checkpoints = 0;
  };

  struct Event {
    double at = 0;
    std::string kind;  // down, up, drain, coordinator, attempt, or stop for an attempt's failure
    Names subjects;    // a job, or the first few of `count` machines
    std::size_t count = 1;
    std::string text;
    double unseen_since = 0;  // unless 0, it may have been as early as this, for there was no coordinator

    [[nodiscard]] double earliest() const { return unseen_since > 0 ? unseen_since : at; }
  };

  using Absences = std::vector<std::pair<double, double>>;  // from and to

  // What one keeper saw before another's log began, and while that one was away. Of several, the longest is
  // kept.
  struct Past {
    double since = 0;  // 0 if it saw nothing
    std::vector<Event> events;
    std::vector<Span> spans;
    std::vector<Event> missed;
    // By the end of each of that one's absences: until when any keeper had heard a coordinator.
    std::map<double, double> heard_until;

    void include(Past other);
  };

  // When this keeper's own notes begin.
  [[nodiscard]] double since() const { return own_since_; }
  [[nodiscard]] const Absences& absences() const { return absences_; }
  [[nodiscard]] Past before(double time, const Absences& absences = {}) const;
  void inherit(Past past);

  // `value` is what the board now has under `key`, or null.
  void note_entry(const std::string& key, const Json* value, double at);
  // Call it often while there is a coordinator. What was noted before the first call is not news.
  void note_coordinator(const std::string& name, std::uint64_t term, double at);
  // Call it at each tick while jobs run.
  void note_load(double task_rate, std::uint64_t memory_bytes, double at);

  [[nodiscard]] bool has_begun() const { return since_ > 0; }
  // {since, events, outages: [[from, to]], drained: [machine], spans: [[from, to, tasks a second,
  // memory_bytes, checkpoints]]}
  [[nodiscard]] Json to_json() const;

 private:
  struct Job {
    std::string token;
    Checkpoint committed;
    std::uint32_t attempt = 0;       // the last to begin, as clients count
    std::set<std::string> yielding;  // machines of its crew
  };

  void note_member(const std::string& name, const Json* value, double at);
  void note_departures(const Json& leavers, double at);
  void note_order(const std::string& id, const Json* value, double at);
  void note_signal(const std::string& id, const Signal& signal);
  void note_crew(const std::string& id, const Json& leaving, double at);
  [[nodiscard]] double heard_until(double time) const;
  [[nodiscard]] double away_since(double at) const;
  [[nodiscard]] bool has_drained(const std::string& name) const;
  void add(Event event);
  void fill_absences(const std::vector<Event>& missed);
  void drop_an_event();
  void merge_two_spans();

  double since_ = 0;
  double own_since_ = 0;
  double heard_at_ = 0;
  Absences absences_;
  Absences outages_;  // the parts of those in which no keeper heard a coordinator
  std::uint64_t term_ = 0;
  std::map<std::string, Presence> members_;
  std::map<std::string, double> unseen_;   // for each suspect, away_since() when it became one
  std::map<std::string, Leaver> noticed_;  // once free, always so
  std::map<std::string, Job> jobs_;
  std::uint32_t unplaced_checkpoints_ = 0;
  std::deque<Event> events_;
  std::vector<Span> spans_;
};
TROTH_JSON(EventLog::Event, at, kind, subjects, count, text, unseen_since)
TROTH_JSON(EventLog::Span, from, to, tasks, memory_bytes, checkpoints)
TROTH_JSON(EventLog::Past, since, events, spans, missed, heard_until)

}  // namespace troth::keeper
