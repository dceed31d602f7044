#include "cli/trace/path_summary.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/backtrace.hpp"

namespace troth::cli {
namespace {

using Segment = TraceStore::Segment;

constexpr std::size_t listed_steps = 10;

struct Spent {
  std::int64_t nanoseconds = 0;
  std::size_t count = 0;
};
using Spending = std::map<std::string, Spent>;

std::string table_of(const Spending& spending, std::size_t most) {
  std::vector<std::pair<std::string, Spent>> rows(spending.begin(), spending.end());
  std::ranges::stable_sort(rows, std::greater(), [](const auto& row) { return row.second.nanoseconds; });
  rows.resize(std::min(rows.size(), most));
  std::string table;
  for (const auto& [what, spent] : rows) {
    const auto time = static_cast<double>(spent.nanoseconds);
    table += fmt::format("\n{:12.1f} ms {:8} x {:8.1f} us  {}", time * 1e-6, spent.count,
                         time * 1e-3 / static_cast<double>(spent.count), what);
  }
  return table;
}

}  // namespace

std::string summarise_path(const std::vector<Segment>& path) {
  std::map<std::uint16_t, std::string> names;
  const auto name_of = [&](Segment segment) -> const std::string& {
    std::string& name = names[segment.record->kind];
    if (name.empty()) name = launch::short_function_name(segment.source->header.kinds[segment.record->kind]);
    return name;
  };
  Spending by_kind;
  Spending by_step;
  std::int64_t reached = path.front().record->start;
  // Each moment is counted once, though a task may go on after it has let the next one start.
  const auto spend = [&](std::int64_t until, const char* kind, const std::string& step) {
    if (until <= reached) return;
    for (Spent* const spent : {&by_kind[kind], &by_step[fmt::format("{}: {}", kind, step)]}) {
      spent->nanoseconds += until - reached;
      ++spent->count;
    }
    reached = until;
  };
  for (std::size_t step = 0; step + 1 < path.size(); ++step) {
    const Segment from = path[step];
    const Segment to = path[step + 1];
    const std::int64_t ready = to.record->start - std::int64_t{to.record->queued_us} * 1000;
    spend(std::min(from.end(), to.record->start), "running", name_of(from));
    spend(ready, from.source == to.source ? "waking" : "network", name_of(from) + " -> " + name_of(to));
    spend(to.record->start, "queued", name_of(to));
  }
  spend(path.back().end(), "running", name_of(path.back()));

  const launch::TraceRecord& first = *path.front().record;
  const bool whole = first.parent == 0 && first.task == launch::entry_task;
  return fmt::format(
      "the critical path has {} steps over {:.3f} s, {}:{}\nits largest parts:{}", path.size(),
      static_cast<double>(reached - first.start) * 1e-9,
      whole ? "from the job's first task"
            : fmt::format("from a task {}, whose cause is before a restore or in a missing trace",
                          name_of(path.front())),
      table_of(by_kind, by_kind.size()), table_of(by_step, listed_steps));
}

}  // namespace troth::cli
