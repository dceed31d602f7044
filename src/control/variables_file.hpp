// A job's variables may hold secrets, and etcd's logs cannot be scrubbed. So they travel in a file, as one of
// the job's inputs, and the catalog has only its digest. See journal/interfaces/variables-as-an-input.md.
#pragma once

#include "control/files.hpp"
#include "control/job_environment.hpp"

namespace troth::keeper {

// That input's name, which no file can have.
inline constexpr const char* variables_input = "/proc/self/environ/";

// Whether the submission itself has them, as an earlier release's does.
[[nodiscard]] bool has_values(const Submission& submission);

// Puts the file's digest in their place, and returns its content. Only keeper_names_variable stays.
std::string withdraw_variables(Submission& submission);

// Throws if the file is not `blob`.
[[nodiscard]] Environment read_variables(const fs::path& file, const Blob& blob);

// False only if the file is too large for one, or reads right by `hash` and is something else.
[[nodiscard]] bool may_be_variables_file(const fs::path& file, const std::string& hash);

// Whether a client that offers a job's id again means the same job. Either may have its values.
[[nodiscard]] bool is_same_job(Submission recorded, Submission offered);

}  // namespace troth::keeper
