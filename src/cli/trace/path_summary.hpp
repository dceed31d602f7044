// Says where the time went along a trace's critical path.
#pragma once

#include "cli/trace/trace_store.hpp"

namespace troth::cli {

// A few lines: the time in tasks, in queues and between nodes, and the steps that took most of it.
// Requires: `path` is not empty.
[[nodiscard]] std::string summarise_path(const std::vector<TraceStore::Segment>& path);

}  // namespace troth::cli
