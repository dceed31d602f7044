// The records of a job's trace, from all its domains, on one clock. They lie in a temporary file, so that
// memory need not hold them.
#pragma once

#include <span>

#include "control/files.hpp"
#include "launch/trace.hpp"

namespace troth::cli {

// Takes one domain's clock to its parent's, by the comparisons that met the least delay.
class ClockMap {
 public:
  // Requires: comparisons come in the order in which they were made.
  void add(const launch::TraceRecord& comparison);
  [[nodiscard]] bool empty() const { return points_.empty(); }
  [[nodiscard]] std::int64_t to_parent(std::int64_t time) const;

 private:
  struct Point {
    std::int64_t time;
    std::int64_t lead;  // of the parent's clock
    std::int64_t round_trip;
  };
  std::vector<Point> points_;  // the best of each stretch of time, since clocks drift
  std::int64_t stretch_began_ = 0;
};

class TraceStore {
 public:
  struct Source {
    std::string machine;
    launch::TraceHeader header;
    ClockMap clock;
    std::string unread;
    bool has_header = false;
    bool damaged = false;
    std::uint64_t bytes = 0;

    [[nodiscard]] bool was_cut() const { return header.limit_bytes != 0 && bytes >= header.limit_bytes; }
  };
  struct Segment {
    const Source* source;
    const launch::TraceRecord* record;

    [[nodiscard]] std::uint32_t node() const {
      return source->header.first_node + record->seat / source->header.workers;
    }
    [[nodiscard]] std::int64_t end() const { return record->start + record->duration; }
  };

  explicit TraceStore(const std::filesystem::path& scratch_folder) : file_(scratch_folder) {}
  ~TraceStore();
  TraceStore(const TraceStore&) = delete;
  TraceStore& operator=(const TraceStore&) = delete;

  // Takes the next bytes of the file of the domain that starts with `first_node`.
  void add(const std::string& machine, std::uint32_t first_node, std::string_view bytes);
  // Ends the adding. From now on, times are nanoseconds after `origin`, a time on domain 0's wall clock.
  void seal(double origin_seconds);

  [[nodiscard]] const std::map<std::uint32_t, Source>& sources() const { return sources_; }
  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const Run& run : runs_) {
      for (const launch::TraceRecord& record : records_.subspan(run.first, run.count))
        visit(Segment{run.source, &record});
    }
  }
  // The segment that ended last, the one that it had waited for, and so on; the earliest first.
  [[nodiscard]] std::vector<Segment> critical_path() const;

 private:
  struct Run {
    const Source* source;
    std::size_t first;
    std::size_t count;
  };

  void add_records(Source& source);
  [[nodiscard]] Segment segment(std::size_t index) const;

  keeper::Draft file_;
  std::map<std::uint32_t, Source> sources_;
  std::vector<Run> runs_;
  std::span<launch::TraceRecord> records_;
};

}  // namespace troth::cli
