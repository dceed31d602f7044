// The files that earlier runs of a job with --resume have used, besides its inputs; see
// launch/file_notes.hpp. Each takes runs' folders, and throws std::system_error if it cannot read or write
// them.
#pragma once

#include <functional>
#include <stop_token>

#include "control/files.hpp"

namespace troth::cli {

// Returns the folder in which that run's nodes are to keep their notes.
std::filesystem::path begin_file_notes(const std::filesystem::path& run);

// Each call hashes the files that the job has read since the last, and found too large. It does not throw.
std::function<void()> hasher_of_large_files(const std::filesystem::path& run, const std::stop_token& stop);

// The run's tasks may have been at work until now. It does not throw.
void note_life(const std::filesystem::path& run, bool has_ended);

// Throws std::runtime_error, naming them, if any is not what those runs' checkpoints may rest on.
void require_same_files(const std::vector<std::filesystem::path>& runs);

// A run that goes on from another's checkpoint rests on the same files.
void inherit_file_notes(const std::vector<std::filesystem::path>& earlier, const std::filesystem::path& own);

}  // namespace troth::cli
