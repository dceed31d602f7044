#include "cli/trace/trace_store.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <unordered_set>

namespace troth::cli {
namespace {

using launch::TraceRecord;

constexpr std::int64_t stretch_nanoseconds = 5'000'000'000;
// A clock drifts by no more than 50 µs a second, or NTP is still settling.
constexpr std::int64_t drift_divisor = 20'000;
// No clock reads this much, and sums of less do not overflow.
constexpr std::int64_t longest_nanoseconds = std::int64_t{1} << 61;

bool is_sound(const TraceRecord& record, const launch::TraceHeader& header) {
  const auto is_time = [](std::int64_t time) { return time >= 0 && time < longest_nanoseconds; };
  if (!is_time(record.start) || !is_time(record.duration)) return false;
  if (record.kind == TraceRecord::clock_kind) return record.task == 0 && is_time(record.priority);
  return record.arrival <= TraceRecord::stolen && record.kind < header.kinds.size() &&
         record.seat < std::uint64_t{header.nodes} * header.workers;
}

// Finds records by their task's name, in about four bytes each.
class NameIndex {
 public:
  explicit NameIndex(std::span<const TraceRecord> records)
      : records_(records), ends_(records.size() / 16 + 1), order_(records.size()), sorted_(ends_.size()) {
    if (records.size() > UINT32_MAX) throw std::runtime_error("the trace has more than 2^32 tasks");
    for (const TraceRecord& record : records) ++ends_[bucket_of(record.task)];
    std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
    for (std::uint32_t index = 0; index < records.size(); ++index)
      order_[ends_[bucket_of(records[index].task)]++] = index;
  }

  // The task's last segment to start before `time`. Clocks are a little off, so its first will also do.
  std::optional<std::uint32_t> find(std::uint64_t task, std::int64_t time) {
    const std::size_t bucket = bucket_of(task);
    const auto first = order_.begin() + (bucket == 0 ? 0 : ends_[bucket - 1]);
    const auto last = order_.begin() + ends_[bucket];
    const auto key = [&](std::uint32_t index) {
      return std::pair(records_[index].task, records_[index].start);
    };
    if (!sorted_[bucket]) std::ranges::sort(first, last, {}, key);
    sorted_[bucket] = true;
    const auto later = std::ranges::lower_bound(first, last, std::pair(task, time), {}, key);
    if (later != first && records_[*(later - 1)].task == task) return *(later - 1);
    if (later != last && records_[*later].task == task) return *later;
    return std::nullopt;
  }

 private:
  [[nodiscard]] std::size_t bucket_of(std::uint64_t task) const { return (task >> 32) * ends_.size() >> 32; }

  std::span<const TraceRecord> records_;
  std::vector<std::uint32_t> ends_;
  std::vector<std::uint32_t> order_;
  std::vector<bool> sorted_;
};

}  // namespace

void ClockMap::add(const TraceRecord& comparison) {
  const std::int64_t middle = comparison.start + comparison.duration / 2;
  const Point point{middle, comparison.priority - middle, comparison.duration};
  if (!points_.empty()) {
    Point& best = points_.back();
    if (middle - stretch_began_ < stretch_nanoseconds) {
      if (point.round_trip <= best.round_trip) best = point;
      return;
    }
    // A comparison made on a crowded link may say less than an old one does.
    if (point.round_trip > best.round_trip + 2 * (middle - best.time) / drift_divisor) return;
  }
  stretch_began_ = middle;
  points_.push_back(point);
}

std::int64_t ClockMap::to_parent(std::int64_t time) const {
  const auto later = std::ranges::upper_bound(points_, time, {}, &Point::time);
  if (later == points_.begin()) return time + later->lead;
  const Point& earlier = *(later - 1);
  if (later == points_.end()) return time + earlier.lead;
  const double share =
      static_cast<double>(time - earlier.time) / static_cast<double>(later->time - earlier.time);
  return time + earlier.lead + std::llround(share * static_cast<double>(later->lead - earlier.lead));
}

TraceStore::~TraceStore() {
  if (!records_.empty()) ::munmap(records_.data(), records_.size_bytes());
}

void TraceStore::add(const std::string& machine, std::uint32_t first_node, std::string_view bytes) {
  Source& source = sources_[first_node];
  if (source.damaged) return;
  source.machine = machine;
  source.bytes += bytes.size();
  source.unread += bytes;
  if (!source.has_header) {
    const std::size_t end = source.unread.find('\n');
    if (end == std::string::npos) return;
    const auto line = keeper::Json::parse(source.unread.substr(0, end), nullptr, false);
    source.damaged = !line.is_object();
    if (source.damaged) return;
    source.header = line;
    source.has_header = true;
    if (source.header.version < 2 || source.header.version > launch::trace_version)
      throw std::runtime_error("the trace was written by another version of Troth");
    source.unread.erase(0, end + 1);
  }
  add_records(source);
}

void TraceStore::add_records(Source& source) {
  std::string tasks;
  std::string_view rest = source.unread;
  const std::size_t size = source.header.version == 2 ? offsetof(TraceRecord, arrival) : sizeof(TraceRecord);
  for (; rest.size() >= size; rest.remove_prefix(size)) {
    TraceRecord record;
    std::memcpy(static_cast<void*>(&record), rest.data(), size);
    source.damaged = !is_sound(record, source.header);
    if (source.damaged) break;
    if (record.kind == TraceRecord::clock_kind) {
      source.clock.add(record);
    } else {
      tasks.append(reinterpret_cast<const char*>(&record), sizeof record);
    }
  }
  source.unread = std::string(rest);
  if (tasks.empty()) return;
  runs_.push_back({&source, runs_.empty() ? 0 : runs_.back().first + runs_.back().count,
                   tasks.size() / sizeof(TraceRecord)});
  file_.append(tasks);
}

void TraceStore::seal(double origin_seconds) {
  if (runs_.empty()) return;
  const std::size_t count = runs_.back().first + runs_.back().count;
  const keeper::Descriptor file(file_.path(), O_RDWR);
  void* const start =
      ::mmap(nullptr, count * sizeof(TraceRecord), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) keeper::throw_errno("cannot map " + file_.path().string());
  records_ = {static_cast<TraceRecord*>(start), count};
  keeper::discard(file_.path());

  std::map<std::uint32_t, const Source*> by_domain;
  for (const auto& [node, source] : sources_) {
    if (source.has_header) by_domain[source.header.domain] = &source;
  }
  const std::int64_t origin = std::llround(origin_seconds * 1e9);
  std::int64_t earliest = 0;
  for (const Run& run : runs_) {
    // Up the tree to domain 0. If a link is missing, the wall clock of the last domain reached must do.
    std::vector<const ClockMap*> clocks;
    const Source* top = run.source;
    while (!top->clock.empty() && top->header.parent < top->header.domain &&
           by_domain.contains(top->header.parent)) {
      clocks.push_back(&top->clock);
      top = by_domain[top->header.parent];
    }
    for (TraceRecord& record : records_.subspan(run.first, run.count)) {
      for (const ClockMap* const clock : clocks) record.start = clock->to_parent(record.start);
      record.start += top->header.wall_clock_lead - origin;
      earliest = std::min(earliest, record.start);
    }
  }
  // The clock that timed the submission may be ahead, and Perfetto drops what has a negative time.
  if (earliest == 0) return;
  for (TraceRecord& record : records_) record.start -= earliest;
}

TraceStore::Segment TraceStore::segment(std::size_t index) const {
  return {(std::ranges::upper_bound(runs_, index, {}, &Run::first) - 1)->source, &records_[index]};
}

std::vector<TraceStore::Segment> TraceStore::critical_path() const {
  if (records_.empty()) return {};
  NameIndex names(records_);
  const auto end_of = [](const TraceRecord& record) { return record.start + record.duration; };
  std::optional<std::uint32_t> next = std::ranges::max_element(records_, {}, end_of) - records_.begin();
  std::unordered_set<std::uint32_t> seen;
  std::vector<Segment> path;
  while (next) {
    seen.insert(*next);
    const TraceRecord& record = records_[*next];
    path.push_back(segment(*next));
    const auto cause = [&](std::uint64_t task) {
      const auto found = task != 0 ? names.find(task, record.start) : std::nullopt;
      return found && !seen.contains(*found) ? found : std::nullopt;
    };
    // A coroutine that resumes follows on from its own last segment.
    const auto parent = cause(record.parent != 0 ? record.parent : record.task);
    const auto maker = cause(record.after);
    // A value that was made before the task was spawned only had to be fetched.
    next = maker && (!parent || end_of(records_[*maker]) > records_[*parent].start) ? maker : parent;
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace troth::cli
