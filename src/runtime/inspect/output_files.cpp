#include "runtime/inspect/output_files.hpp"

#include <iostream>

#include "base/clock.hpp"
#include "base/terminal_text.hpp"
#include "base/whole_file.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/domain/overlay.hpp"

namespace troth::runtime {
namespace {

constinit bool must_not_buffer = false;

}  // namespace

launch::TraceSink open_trace(const launch::Launch& launch, const Topology& topology) {
  const char* const path = std::getenv("TROTH_TRACE");  // NOLINT(concurrency-mt-unsafe)
  if (path == nullptr) return {};
  launch::TraceHeader header{
      .version = launch::trace_version,
      .domain = launch.domain,
      .parent = launch.domain == 0 ? 0 : Overlay(topology.domains(), launch.domain).parent(0),
      .first_node = topology.node_number({launch.domain, 0}),
      .nodes = topology.shape(launch.domain).nodes,
      .workers = topology.shape(launch.domain).workers,
      .wall_clock_lead = Duration(std::chrono::system_clock::now().time_since_epoch() -
                                  std::chrono::steady_clock::now().time_since_epoch())
                             .count(),
      .limit_bytes = launch.trace_bytes};
  for (const detail::TaskKind& kind : task_kinds()) header.kinds.emplace_back(kind.name);

  const auto file = std::make_shared<OpenFile>(path, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
  unsetenv(
      "TROTH_TRACE");  // NOLINT(concurrency-mt-unsafe): a program that a task starts must not write there
  file->write_all(nlohmann::json(header).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) +
                  '\n');
  return [file, limit = static_cast<off_t>(launch.trace_bytes)](
             std::uint32_t /*domain*/, std::span<const launch::TraceRecord> records) {
    if (limit != 0 && lseek(file->descriptor(), 0, SEEK_END) >= limit) return;
    // A trace that meets a full disk ends there, and the job goes on.
    [[maybe_unused]] const ssize_t written = write(file->descriptor(), records.data(), records.size_bytes());
  };
}

void complain(std::string_view text) noexcept {
  (void)std::fprintf(stderr, "troth: %s\n", as_text(text).c_str());
}

void note_untied_streams() {
  const auto unbuffer = [](auto&... streams) { ((streams << std::unitbuf << std::flush), ...); };
  if (must_not_buffer) unbuffer(std::cout, std::clog, std::wcout, std::wclog);
}

void prepare_standard_streams(const launch::Launch& launch) {
  const bool has_keeper = launch.control_fd >= 0;
  // A forked node would print again what main() left in a buffer, and ends without flushing its own.
  must_not_buffer = has_keeper || launch.domains.at(launch.domain).nodes > 1;
  // This only asks. Streams that are in step with C's have no buffers of their own.
  if (!std::ios::sync_with_stdio(true)) note_untied_streams();
  if (!has_keeper) return;
  (void)std::setvbuf(stdout, nullptr, _IOLBF, 0);
  (void)std::setvbuf(stderr, nullptr, _IONBF, 0);
}

void write_to_own_log(const launch::Launch& launch, std::uint32_t node) {
  if (launch.log_dir.empty()) return;
  const OpenFile log(std::filesystem::path(launch.log_dir) / launch::log_name(launch.attempt, node),
                     O_WRONLY | O_CREAT | O_APPEND);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(log.descriptor(), stream);
}

}  // namespace troth::runtime
