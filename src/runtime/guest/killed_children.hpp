// A task's child that is killed from outside is a fault, and what the task makes of that must not be saved.
// So when a wait finds one killed, its node dies before the task can learn of it. A cluster tries again, and
// a direct run fails. See journal/interfaces/killed-children.md.
#pragma once

#include <sys/types.h>

namespace troth::runtime {

// `control_fd` is negative in a direct run. Requires: no node has been forked.
void watch_for_killed_children(int control_fd);

// `status` is as waitpid() gives it, and `child` is 0 if it is not known. A signal handler may call it.
void note_childs_end(pid_t child, int status);

}  // namespace troth::runtime
