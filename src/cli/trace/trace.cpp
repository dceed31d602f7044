#include "cli/trace/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_set>

#include "cli/commands/logs.hpp"
#include "cli/trace/path_summary.hpp"
#include "folder/job_inputs.hpp"
#include "launch/trace_event.hpp"

namespace troth::cli {
namespace {

using launch::Microseconds;
using Segment = TraceStore::Segment;

// Perfetto knows a thread by its number alone, so no two nodes share one.
constexpr std::uint32_t first_thread = 1'000'001;
constexpr std::uint32_t path_process = 1'000'000;
constexpr std::size_t counter_points = 200'000;  // shared among the nodes
constexpr std::size_t most_points_a_node = 1000;

class TraceWriter {
 public:
  TraceWriter(const TraceStore& store, const TraceFilter& filter, const fs::path& folder)
      : store_(store), filter_(filter), nodes_(filter.nodes.begin(), filter.nodes.end()), draft_(folder) {}

  void name_tracks();
  void write_task(Segment segment, bool critical);
  void write_path(const std::vector<Segment>& path);
  void write_busy_workers(std::int64_t from, std::int64_t to);
  void publish(const fs::path& file, bool is_stream) {
    draft_.append(pending_ + "\n]}\n");
    if (!is_stream) return draft_.publish(file);
    const OpenFile stream(file, O_WRONLY | O_NOCTTY | O_APPEND);
    keeper::read_chunks(draft_.path(), [&](std::string_view bytes) { stream.write_all(bytes); });
  }

  [[nodiscard]] bool in_time(double start, double end) const {
    return end >= filter_.from_seconds && start <= filter_.to_seconds;
  }
  [[nodiscard]] bool in_time(Segment segment) const {
    return in_time(static_cast<double>(segment.record->start) * 1e-9,
                   static_cast<double>(segment.end()) * 1e-9);
  }
  [[nodiscard]] bool has_node(std::uint32_t node) const { return nodes_.empty() || nodes_.contains(node); }
  [[nodiscard]] bool chooses(Segment segment) const { return in_time(segment) && has_node(segment.node()); }

 private:
  std::back_insert_iterator<std::string> event() {
    if (pending_.size() > 1U << 20) draft_.append(std::exchange(pending_, ""));
    pending_ += std::exchange(separator_, ",\n");
    return std::back_inserter(pending_);
  }
  [[nodiscard]] std::uint32_t thread_of(Segment segment) const {
    return first_threads_.at(segment.source) + segment.record->seat;
  }
  const std::string& quoted_name(Segment segment);

  const TraceStore& store_;
  const TraceFilter& filter_;
  const std::unordered_set<std::uint32_t> nodes_;
  keeper::Draft draft_;
  std::string pending_ = R"({"traceEvents":[)";
  const char* separator_ = "\n";
  std::map<const TraceStore::Source*, std::uint32_t> first_threads_;
  std::map<std::uint16_t, std::string> quoted_names_;  // all domains run one program
};

const std::string& TraceWriter::quoted_name(Segment segment) {
  std::string& name = quoted_names_[segment.record->kind];
  if (name.empty()) name = keeper::to_text(segment.source->header.kinds[segment.record->kind]);
  return name;
}

void TraceWriter::name_tracks() {
  const auto name = [&](const char* what, std::uint32_t process, std::uint32_t thread,
                        const std::string& text) {
    const Json line{
        {"ph", "M"}, {"name", what}, {"pid", process}, {"tid", thread}, {"args", {{"name", text}}}};
    std::ranges::copy(keeper::to_text(line), event());
  };
  name("process_name", path_process, path_process, "critical path");
  std::uint32_t thread = first_thread;
  for (const auto& [first_node, source] : store_.sources()) {
    if (!source.has_header) continue;
    first_threads_[&source] = thread;
    for (std::uint32_t seat = 0; seat < source.header.nodes * source.header.workers; ++seat, ++thread) {
      const std::uint32_t node = source.header.first_node + seat / source.header.workers;
      const std::uint32_t worker = seat % source.header.workers;
      if (!has_node(node)) continue;
      if (worker == 0) name("process_name", node, thread, fmt::format("{} node {}", source.machine, node));
      name("thread_name", node, thread, fmt::format("worker {}", worker));
    }
  }
}

void TraceWriter::write_task(Segment segment, bool critical) {
  launch::write_event(event(), *segment.record, quoted_name(segment),
                      {segment.node(), thread_of(segment), critical});
  if (segment.record->arrival == launch::TraceRecord::spawned_here) return;
  fmt::format_to(event(), R"({{"ph":"i","s":"t","name":"{}","cat":"move","ts":{},"pid":{},"tid":{}}})",
                 launch::arrival_names.at(segment.record->arrival), Microseconds{segment.record->start},
                 segment.node(), thread_of(segment));
}

// The path is drawn twice: by arrows between the workers' tracks, and on a track that no choice of nodes
// hides.
void TraceWriter::write_path(const std::vector<Segment>& path) {
  std::optional<Segment> from;
  std::int64_t drawn_until = 0;
  for (std::size_t step = 0; step < path.size(); ++step) {
    const Segment to = path[step];
    // A task may go on after it has let the next one start, and spans on one track must not overlap.
    const std::int64_t start = std::max(drawn_until, to.record->start);
    drawn_until =
        std::max(start, step + 1 < path.size() ? std::min(to.end(), path[step + 1].record->start) : to.end());
    for (const auto& [phase, time] : {std::pair('B', start), std::pair('E', drawn_until)}) {
      fmt::format_to(event(),
                     R"({{"ph":"{}","name":{},"cat":"path","ts":{},"pid":{},"tid":{},"args":{{"node":{}}}}})",
                     phase, quoted_name(to), Microseconds{time}, path_process, path_process, to.node());
    }
    if (!has_node(to.node())) continue;
    if (from) {
      const auto arrow_end = [&](const char* phase, Segment segment, std::int64_t time) {
        fmt::format_to(
            event(), R"({{"ph":{},"name":"waited for","cat":"critical","id":{},"ts":{},"pid":{},"tid":{}}})",
            phase, step, Microseconds{time}, segment.node(), thread_of(segment));
      };
      // Each end lies inside its task, and the arrow does not go back in time.
      const std::int64_t lands = to.record->start + to.record->duration / 2;
      const std::int64_t leaves =
          std::min(from->record->start + from->record->duration / 2, to.record->start);
      if (leaves >= from->record->start) {
        arrow_end(R"("s")", *from, leaves);
        arrow_end(R"("f","bp":"e")", to, lands);
      }
    }
    from = to;
  }
}

void TraceWriter::write_busy_workers(std::int64_t from, std::int64_t to) {
  std::size_t nodes = 0;
  for (const auto& [first_node, source] : store_.sources()) nodes += source.header.nodes;
  const auto points = static_cast<std::int64_t>(std::clamp<std::size_t>(
      counter_points / (nodes_.empty() ? nodes : nodes_.size()), 1, most_points_a_node));
  const std::int64_t width = (to - from) / points + 1;
  struct Load {
    std::uint32_t thread = 0;  // any of the node's
    std::vector<std::int64_t> spans;
  };
  std::unordered_map<std::uint32_t, Load> loads;
  store_.for_each([&](Segment segment) {
    if (!chooses(segment)) return;
    auto& [thread, spans] = loads[segment.node()];
    if (spans.empty()) thread = thread_of(segment);
    spans.resize(points + 1);
    const std::int64_t end = std::min(segment.end(), to) - from;
    for (std::int64_t time = std::max(segment.record->start, from) - from; time < end;) {
      const std::int64_t until = std::min(end, (time / width + 1) * width);
      spans[time / width] += until - time;
      time = until;
    }
  });
  for (const auto& [node, load] : loads) {
    const std::vector<std::int64_t>& spans = load.spans;
    for (std::int64_t point = 0; point <= points; ++point) {
      if (point != 0 && spans[point] == spans[point - 1]) continue;
      fmt::format_to(event(),
                     R"({{"ph":"C","name":"workers","ts":{},"pid":{},"tid":{},"args":{{"busy":{:.2f}}}}})",
                     Microseconds{from + point * width}, node, load.thread,
                     static_cast<double>(spans[point]) / static_cast<double>(width));
    }
  }
}

// Returns what there is to say of the tasks beyond their number.
std::string write_tasks(TraceWriter& writer, const TraceStore& store, const TraceFilter& filter,
                        std::size_t& written) {
  std::size_t chosen = 0;
  std::array<std::size_t, launch::arrival_names.size()> arrivals{};
  double received_bytes = 0;
  std::int64_t from = INT64_MAX;
  std::int64_t to = 0;
  store.for_each([&](Segment segment) {
    if (!writer.chooses(segment)) return;
    ++chosen;
    ++arrivals.at(segment.record->arrival);
    received_bytes += segment.record->received_bytes;
    from = std::min(from, segment.record->start);
    to = std::max(to, segment.end());
  });
  if (chosen == 0) return "";

  const std::vector<Segment> path = store.critical_path();
  std::unordered_set<const launch::TraceRecord*> critical;
  for (const Segment& segment : path) critical.insert(segment.record);
  std::vector<Segment> drawn;
  for (const Segment& segment : path) {
    if (writer.in_time(segment) && drawn.size() < filter.most_tasks / 4) drawn.push_back(segment);
  }
  writer.name_tracks();
  const auto write = [&](Segment segment) {
    if (!writer.chooses(segment)) return;
    writer.write_task(segment, critical.contains(segment.record));
    ++written;
  };
  chosen <= filter.most_tasks ? store.for_each(write) : (void)std::ranges::for_each(drawn, write);
  writer.write_path(drawn);
  writer.write_busy_workers(from, to);

  std::string remarks =
      fmt::format("\n{} were sent and {} stolen, and {:.1f} MB came from other machines\n{}",
                  arrivals[launch::TraceRecord::sent], arrivals[launch::TraceRecord::stolen],
                  received_bytes / 1e6, summarise_path(path));
  if (drawn.size() == filter.most_tasks / 4)
    remarks += fmt::format("\n{} of its steps are drawn", drawn.size());
  if (chosen <= filter.most_tasks) return remarks;
  return remarks +
         fmt::format(
             "\n{} tasks from {:.3f} to {:.3f} s are too many to open, so the file has only the critical "
             "path and each node's load.\nChoose fewer with --node, --from and --to, or raise --max-tasks.",
             chosen, static_cast<double>(from) * 1e-9, static_cast<double>(to) * 1e-9);
}

}  // namespace

std::string write_trace(Client& client, const Json& job, const TraceFilter& filter, const fs::path& out,
                        const fs::path& default_folder) {
  const fs::path file =
      out.empty() ? default_folder / (job.at("id").get<std::string>() + ".trace.json") : out;
  // A device, a pipe or a link that the user names stays. Another account may have put one at the default
  // name.
  std::error_code absent;
  const bool is_stream = fs::is_other(out) || fs::equivalent(out, "/dev/stdout", absent);
  const fs::path target = fs::is_regular_file(out) ? fs::canonical(out) : fs::absolute(file);
  const Json inputs = client.call("wait", {{"job", job.at("id")}, {"current", true}, {"inputs", true}});
  if (!is_stream && keeper::JobInputs(inputs.value("inputs", Json::array())).contains(target)) {
    throw std::runtime_error(
        fmt::format("{} is an input of the job, and a trace would replace it; name another place with --out",
                    file.string()));
  }
  const fs::path folder = is_stream ? fs::temp_directory_path() : target.parent_path();
  const std::uint32_t attempt =
      filter.attempt != 0 ? filter.attempt : job.at("attempts").get<std::uint32_t>();
  const double origin = job.at("submitted_at");
  TraceStore store(folder);
  gather_files(client, job.at("id"), ".trace", [&](const LogFile& from, std::string_view bytes) {
    if (from.attempt == attempt) store.add(from.machine, from.first_node, bytes);
  });
  if (store.sources().empty()) {
    throw std::runtime_error(fmt::format(
        "attempt {} has no trace; a job is traced only if it was submitted with --trace", attempt));
  }
  store.seal(origin);

  TraceWriter writer(store, filter, folder);
  std::size_t written = 0;
  std::string remarks = write_tasks(writer, store, filter, written);
  for (const auto& [first_node, source] : store.sources()) {
    if (source.damaged)
      remarks += fmt::format("\nthe trace from {} is damaged, and is cut short there", source.machine);
    if (source.was_cut()) {
      remarks += fmt::format("\nthe trace from {} was cut at {} kB, to leave room on its disk",
                             source.machine, source.bytes / 1000);
    }
  }
  if (written == 0 && remarks.empty()) throw std::runtime_error("no task ran on those nodes at that time");
  writer.publish(target, is_stream);
  return fmt::format("wrote {} tasks to {}{}", written, file.string(), remarks);
}

}  // namespace troth::cli
