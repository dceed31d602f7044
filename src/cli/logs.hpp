// Gathers what a job's nodes wrote on every machine.
#pragma once

#include <cstdio>
#include <limits>

#include "cli/client.hpp"

namespace troth::cli {

// Prints each line, marked with its machine, nodes and attempt.
void print_logs(Client& client, const std::string& job, std::FILE* output);

struct TraceFilter {
  std::vector<int> nodes;  // empty means all
  double from_seconds = 0;
  double to_seconds = std::numeric_limits<double>::infinity();
};

// Writes the last attempt's trace events as one file that Perfetto opens. Returns how many there were.
std::size_t write_trace(Client& client, const Json& job, const TraceFilter& filter, const fs::path& file);

}  // namespace troth::cli
