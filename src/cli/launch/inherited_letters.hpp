// The messages and emitted files that earlier runs of a job with --resume have left; see folder/envelope.hpp.
#pragma once

#include "cli/launch/job_fingerprint.hpp"

namespace troth::cli {

// These four take the folders of runs, and throw std::system_error if one cannot be read.
[[nodiscard]] bool has_letters(const fs::path& run);

// Whether no name has a sound envelope in each, with other bytes.
[[nodiscard]] bool letters_agree(const fs::path& one, const fs::path& other);

// Gives `own` a sound envelope for each letter of the `earlier` runs. Returns the runs whose checkpoints can
// be used: those whose letters it now has, with the bytes that they knew.
[[nodiscard]] std::vector<fs::path> inherit_letters(const std::vector<fs::path>& earlier,
                                                    const fs::path& own);

// In their order.
[[nodiscard]] std::vector<LetterBatch> letters_of(const fs::path& run);

// An argument may name a file that the job emits. Once that is written it would count as a new input, so this
// takes out each input that the `earlier` run lacked and emitted.
void disown_emitted_inputs(const fs::path& run, const Fingerprint& earlier, keeper::Submission& submission);

}  // namespace troth::cli
