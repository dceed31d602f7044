// Writes a job's trace in the JSON form that Perfetto opens.
#pragma once

#include <limits>

#include "cli/client.hpp"

namespace troth::cli {

struct TraceFilter {
  std::vector<std::uint32_t> nodes;  // empty means all
  double from_seconds = 0;
  double to_seconds = std::numeric_limits<double>::infinity();
  std::size_t most_tasks = 1'000'000;  // if more are chosen, only those on the critical path are written
  std::uint32_t attempt = 0;           // 0 means the last
};

// Returns a few lines that say what was written. An empty `out` means JOB.trace.json, in `default_folder`.
std::string write_trace(Client& client, const Json& job, const TraceFilter& filter, const fs::path& out,
                        const fs::path& default_folder = {});

}  // namespace troth::cli
