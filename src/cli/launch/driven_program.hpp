// The program of `troth drive`, which makes its own jobs.
#pragma once

#include "cli/client.hpp"
#include "control/job_environment.hpp"

namespace troth::cli {

// What `troth link` tells the `troth drive` whose cluster it uses.
struct LinkNote {
  std::string variables;  // as name_of_variables() gives it
  std::string out;
  bool has_delivered = false;  // every emitted file of the ended job
};

// It does nothing in any other cluster's folder.
void leave_note(const fs::path& dir, const std::string& job, const LinkNote& note);

struct Driven {
  int status = 1;            // as a shell would give it, but not 0 unless every job is done
  bool has_emitted = false;  // some job of it has
  bool is_delivered = true;  // the user has every such file
  Names variables{};         // of its jobs, as name_of_variables() gives them
};

// Runs `command` with the cluster of `dir`, and ends the jobs that it leaves. Their emitted files go to
// `out`, and their tasks' output to stderr. `check` is called often meanwhile.
[[nodiscard]] Driven drive_program(const fs::path& dir, Names command, keeper::Environment environment,
                                   const fs::path& out, const std::function<void()>& check);

}  // namespace troth::cli
