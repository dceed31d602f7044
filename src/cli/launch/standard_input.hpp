// What a job gets of this command's standard input.
#pragma once

#include "base/input_kind.hpp"
#include "cli/submission.hpp"

namespace troth::cli {

// If a pipe that was open ends within `patience` with nothing in it, the job gets that empty input.
void settle_standard_input(keeper::Submission& submission, std::chrono::milliseconds patience);

// Gives `sink` the rest of the standard input. `require_fit` is told each size that it is known to reach, and
// may throw. Returns false if it stopped before the end, since `has_enough` said so.
bool read_standard_input(const std::function<void(std::uint64_t)>& require_fit, const keeper::Sink& sink,
                         const std::function<bool()>& has_enough = {});

// Sends the rest of the standard input with the job, or only a beginning if `has_enough` says so.
void add_standard_input(Parcel& parcel, const std::function<bool()>& has_enough = {});

// Reads a pipe for as long as it flows quickly. Unless it ends, those bytes are only kept for a later start.
void add_input_if_it_ends(Parcel& parcel);

}  // namespace troth::cli
