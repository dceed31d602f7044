#include "cli/logs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace troth::cli {

namespace {

// Which domain wrote a file.
struct Origin {
  unsigned attempt = 0;
  unsigned first_node = 0;
  unsigned last_node = 0;
  std::string machine;
  auto operator<=>(const Origin&) const = default;
};

Origin origin_of(const std::string& machine, const std::string& stem) {
  Origin origin{.machine = machine};
  char dash = 0;
  std::istringstream(stem) >> origin.attempt >> dash >> origin.first_node >> dash >> origin.last_node;
  return origin;
}

// Calls `on_line` from one thread at a time, with each file's lines in order.
void gather(Client& client, const std::string& job, const std::string& extension,
            const std::function<void(const Origin&, std::string_view)>& on_line) {
  std::mutex mutex;
  const Json machines = client.try_call("status", {{"jobs", false}}, std::chrono::seconds(3)).at("machines");
  const auto failures =
      client.for_each_machine(machines, [&](const std::string& machine, keeper::Connection& keeper) {
        std::map<Origin, std::string> unfinished;
        for (Json piece = keeper.call("logs", {{"job", job}, {"extension", extension}});
             piece.contains("file"); piece = keeper.reply()) {
          const Origin origin = origin_of(machine, piece["file"]);
          std::string& text = unfinished[origin];
          keeper.receive_bytes(piece.at("bytes"), [&](std::string_view bytes) { text += bytes; });
          const std::lock_guard lock(mutex);
          std::size_t start = 0;
          for (std::size_t end = 0; (end = text.find('\n', start)) != std::string::npos; start = end + 1) {
            on_line(origin, std::string_view(text).substr(start, end - start));
          }
          text.erase(0, start);
        }
        const std::lock_guard lock(mutex);
        for (const auto& [origin, text] : unfinished) {
          if (!text.empty()) on_line(origin, text);
        }
      });
  for (const auto& [machine, failure] : failures)
    fmt::print(stderr, "troth: nothing from {}: {}\n", machine, failure);
}

}  // namespace

void print_logs(Client& client, const std::string& job, std::FILE* output) {
  std::map<Origin, std::string> logs;
  gather(client, job, ".log", [&](const Origin& origin, std::string_view line) {
    const std::string nodes = origin.first_node == origin.last_node
                                  ? fmt::format("node {}", origin.first_node)
                                  : fmt::format("nodes {}-{}", origin.first_node, origin.last_node);
    logs[origin] += fmt::format("[{} {} attempt {}] {}\n", origin.machine, nodes, origin.attempt, line);
  });
  for (const auto& [origin, text] : logs) fmt::print(output, "{}", text);
}

std::size_t write_trace(Client& client, const Json& job, const TraceFilter& filter, const fs::path& file) {
  keeper::Draft draft(fs::absolute(file).parent_path());
  std::string pending = R"({"traceEvents":[)";
  std::size_t count = 0;
  gather(client, job.at("id"), ".trace", [&](const Origin& origin, std::string_view line) {
    if (origin.attempt != job.at("attempts")) return;
    const Json event = Json::parse(line, nullptr, false);
    if (!event.is_object()) return;  // the last line of a node that is still writing
    const double start = event.value("ts", 0.0) * 1e-6 - job.at("submitted_at").get<double>();
    const bool in_time =
        !event.contains("ts") ||
        (start + event.value("dur", 0.0) * 1e-6 >= filter.from_seconds && start <= filter.to_seconds);
    if (!in_time || (!filter.nodes.empty() && std::ranges::count(filter.nodes, event.value("pid", 0)) == 0))
      return;
    pending += fmt::format("{}\n{}", count++ == 0 ? "" : ",", line);
    if (pending.size() > 1U << 20) draft.append(std::exchange(pending, ""));
  });
  draft.append(pending + "\n]}\n");
  if (count > 0) draft.publish(file);
  return count;
}

}  // namespace troth::cli
