// The other nodes are children of the first, so a task there that waits for any child would wait for them.
#pragma once

#include <sys/types.h>

#include <functional>
#include <vector>

namespace troth::runtime {

// `nodes` has this process first. Requires: no other thread runs yet.
void hide_nodes_from_waits(const std::vector<pid_t>& nodes);

// Returns wait(options), which is as waitpid(). If that is for `any_child` and only nodes are left, it fails
// with ECHILD.
pid_t wait_for_own_child(bool any_child, int options, const std::function<pid_t(int)>& wait);

}  // namespace troth::runtime
