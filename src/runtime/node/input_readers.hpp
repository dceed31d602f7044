// Whether tasks have read the standard input in this process. The C library's reads cannot be seen, so this
// looks at where they have got to.
#pragma once

#include <optional>

#include "runtime/job/opened_libraries.hpp"
#include "runtime/promise/domain.hpp"

namespace troth::runtime {

// For a file that came with the job. Returns whether it has a place, of which each node then needs its own.
bool watch_sent_input();
// For whatever a direct run was given. Nodes share that, but not what their streams have read ahead.
// Requires: no other thread runs.
void watch_shared_input();

[[nodiscard]] bool watches_input();

// Before the next two.
void watch_cuts_for_input(const Cut& cut);

// Requires: watches_input().
void note_step_for_input(WatchedStep step);

// None if nothing has been read since main(). A step of the root that is under way is left out.
[[nodiscard]] std::optional<InputReading> reading_of_input();

}  // namespace troth::runtime
