#include "cli/commands/logs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cli/commands/unlisted.hpp"
#include "cli/receipts.hpp"
#include "folder/set_aside.hpp"

namespace troth::cli {

LogFile writer_of(const std::string& machine, const std::string& stem) {
  LogFile file{.machine = machine};
  char dash = 0;
  std::istringstream(stem) >> file.attempt >> dash >> file.first_node >> dash >> file.last_node;
  return file;
}

std::string mark_lines(const LogFile& file, std::string text) {
  const std::string writer = file.first_node == file.last_node
                                 ? fmt::format("node {}", file.first_node)
                                 : fmt::format("nodes {}-{}", file.first_node, file.last_node);
  std::string marked;
  std::istringstream lines(std::move(text));
  for (std::string line; std::getline(lines, line);)
    marked += fmt::format("[{} {} attempt {}] {}\n", file.machine, writer, file.attempt, line);
  return marked;
}

void gather_files(Client& client, const std::string& job, const std::string& extension,
                  const std::function<void(const LogFile&, std::string_view)>& take) {
  std::mutex mutex;
  std::exception_ptr own_failure;
  // This refuses an unknown job. Logs are wanted most when there is no coordinator, so none is needed.
  const Json summary = client.try_call("wait", glance_at(client, job), Duration());
  const keeper::JobName name(job);
  const std::string life = summary.value("life", "");
  Json request{{"job", name.id},
               {"extension", extension},
               {"life", life.empty() ? name.key : life},
               {"submitted_at", summary.value("submitted_at", 0.0)}};
  const Json status = client.try_call("status", {{"jobs", false}}, std::chrono::seconds(3));
  Json machines = every_machine(client, status);
  // Without one, a machine that was away may not know that its logs are a deleted job's. Another does.
  if (!summary.contains("life")) {
    keeper::Lives deleted;
    const auto silent =
        client.for_each_machine(machines, [&](const std::string&, keeper::Connection& keeper) {
          const keeper::Lives theirs = keeper.call("deletions").at("lives");
          const std::lock_guard lock(mutex);
          deleted.add(theirs);
        });
    request["deleted"] = deleted;
    for (Json& machine : machines) {
      if (silent.contains(machine.at("name"))) machine["state"] = "down";
    }
  }
  const auto failures =
      client.for_each_machine(machines, [&](const std::string& machine, keeper::Connection& keeper) {
        for (Json piece = keeper.call("logs", request); piece.contains("file"); piece = keeper.reply()) {
          std::string bytes;
          keeper.receive_bytes(piece.at("bytes"), [&](std::string_view some) { bytes += some; });
          const std::lock_guard lock(mutex);
          try {
            if (own_failure) return;
            take(writer_of(machine, piece["file"]), bytes);
          } catch (const std::exception&) {
            own_failure = std::current_exception();
          }
        }
      });
  if (own_failure) std::rethrow_exception(own_failure);
  for (const auto& [machine, failure] : failures) remark("troth: nothing from {}: {}\n", machine, failure);
  // Some that are down may be remembered by none that answered.
  if (machines.size() > status.at("machines").size())
    remark("troth: no coordinator has listed the machines, so others that are down may be missing too\n");
}

void print_logs(Client& client, const std::string& job, std::FILE* output,
                const std::vector<std::uint32_t>& nodes) {
  std::map<LogFile, std::string> logs;
  gather_files(client, job, ".log", [&](const LogFile& file, std::string_view bytes) {
    const auto wrote = [&](std::uint32_t node) { return node >= file.first_node && node <= file.last_node; };
    if (nodes.empty() || std::ranges::any_of(nodes, wrote)) logs[file] += bytes;
  });
  for (auto& [file, text] : logs) {
    const std::string lines = mark_lines(file, std::move(text));
    (void)std::fwrite(lines.data(), 1, lines.size(), output);  // main() checks stdout
  }
}

}  // namespace troth::cli
