// The program of `troth drive`, which makes its own jobs.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

struct Driven {
  int status = 1;            // as a shell would give it, but not 0 unless every job is done
  bool has_emitted = false;  // some job of it has
};

// Runs `command` with the cluster of `dir`, and ends the jobs that it leaves. Their emitted files go to
// `out`, and their tasks' output to stderr. `check` is called often meanwhile.
[[nodiscard]] Driven drive_program(const fs::path& dir, Names command, const fs::path& out,
                                   const std::function<void()>& check);

}  // namespace troth::cli
