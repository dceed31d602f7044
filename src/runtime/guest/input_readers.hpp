// Whether tasks have read the standard input in this process. The C library's reads cannot be seen, so this
// looks at where they have got to, and at who uses std::cin.
#pragma once

#include <optional>

#include "runtime/domain/domain.hpp"
#include "runtime/job/opened_libraries.hpp"

namespace troth::runtime {

// For a file that came with the job. Returns whether it has a place, of which each node then needs its own.
bool watch_sent_input();
// For whatever a direct run was given. Nodes share that, but not what their streams have read ahead.
// Requires: no other thread runs.
void watch_shared_input();

[[nodiscard]] bool watches_input();

// Requires: sync_with_stdio(false) has only just given std::cin a new buffer.
void note_untied_input();

// For any thread that is about to start another, and for one that is about to end.
void note_new_thread_for_input();
void note_thread_end_for_input();

// Before the rest.
void watch_cuts_for_input(const Cut& cut);
// What has been read by now was read by main() or its threads.
void note_first_workers_for_input();

// Requires: watches_input().
void note_step_for_input(WatchedStep step);

// None if nothing has been read since main(). A step of the root that is under way is left out.
[[nodiscard]] std::optional<InputReading> reading_of_input();

}  // namespace troth::runtime
