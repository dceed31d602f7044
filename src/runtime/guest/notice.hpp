// Slurm and systemd send SIGTERM to every process of a machine, and the keeper needs the nodes for a final
// cut. So a node outlives that signal, but only if none of its tasks can have noticed it. Otherwise the cut
// would save what they made of a killed child, a closed connection or a shortened sleep. Such a node dies, as
// of any fault, and the job goes back to its last checkpoint.
#pragma once

namespace troth::runtime {

// `has_open_link` says that main() left a socket, pipe or device open. Requires: no node has been forked.
void leave_notice_to_keeper(bool has_open_link);
// Each node calls it when its keeper has had SIGTERM. A program that ignores or blocks the signal, or has
// since replaced the handler, is taken to have had it too.
void die_if_notice_may_pass_unseen();

}  // namespace troth::runtime
