// What the commands print.
#pragma once

#include "base/standard_streams.hpp"
#include "cli/client.hpp"

namespace troth::cli {

// One line on stderr. It is redrawn in place on a terminal, and otherwise repeated every few seconds.
class ProgressLine {
 public:
  ProgressLine() = default;
  ~ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ProgressLine(ProgressLine&&) = delete;
  ProgressLine& operator=(ProgressLine&&) = delete;

  void show(const std::string& text);
  // Prints a line that stays.
  void interject(const std::string& text);

 private:
  Instant next_;
  bool drawn_ = false;
};

// Notices a running job in which no task ends.
class StallWatch {
 public:
  explicit StallWatch(fs::path cluster) : cluster_(std::move(cluster)) {}

  // Once for each stall, the command that explains it. Otherwise "".
  std::string hint_for(const Json& job);

 private:
  fs::path cluster_;
  Json tasks_;
  Instant hint_at_ = Instant::max();
};

// Users' text must not move the cursor.
[[nodiscard]] std::string one_line(std::string text);
[[nodiscard]] std::string describe_progress(const Json& job);
void print_json(const Json& value);
void print_jobs(const Json& jobs);
// Adds to the catalog's problem what is set aside, and which folders in `dir` are of another cluster.
void explain_catalog(const fs::path& dir, Json& status);
void print_status(const Json& status);

// Prints an ended job, and returns the command's exit status.
[[nodiscard]] int print_outcome(const Json& job, bool as_json);

}  // namespace troth::cli
