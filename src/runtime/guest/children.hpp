// The other nodes are children of the first, so a task there that waits for any child would wait for them.
// Troth's wait() and its kin fail with ECHILD once only nodes are left.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <vector>

namespace troth::runtime {

// Whether it was a child of this process before the program began.
[[nodiscard]] bool is_inherited_child(pid_t process);

// Whether the program has started a process, and has yet to wait for it. Requires: no node has been forked.
[[nodiscard]] bool has_started_child();

// `nodes` has this process first. Requires: no other thread runs yet.
void hide_nodes_from_waits(const std::vector<pid_t>& nodes);

// Likewise for the one process that a driver starts, or none if it is 0. Requires: see_all_waits().
void hide_companion_from_waits(pid_t companion);

// Libraries' calls of wait(), wait3() and wait4() then go to the three below.
void see_all_waits();

// As wait(), wait3() and wait4().
pid_t wait_for_any(int* status);
pid_t wait3_for_any(int* status, int options, rusage* usage);
pid_t wait_for(pid_t child, int* wanted, int options, rusage* usage);

}  // namespace troth::runtime
