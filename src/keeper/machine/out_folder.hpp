// Writing a result's files to a folder that the machines share. A holder of the head makes a draft of each.
// Holders of the segments fill those, and when all have, each reads its own bytes back. Only then do the
// files get their names.
//
// A try that is no longer wanted names no file, for two reasons. Just before each rename it must have a lease
// from the coordinator. And its drafts lie in .troth-LIFE.TOKEN, which exists before its first lease, and
// which a later try or the job's end removes.
//
// Other accounts may write to the folder, so all of it is reached through a GuardedFolder.
#pragma once

#include "control/policy.hpp"
#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// The request "write_out". Its answer says whether the files are "written", and has an "error" or "". After a
// failure, "patience_seconds" says for how long further tries are worth making, and is null if there is no
// end to that. A request with no "token" only removes the job's drafts, and is told whether they are "swept".
// With "only_asks" it leaves the folder alone, and they count as swept unless a try may be inside a rename.
// Files of the job's other results stay in the folder, and the error names those that this one does not
// replace. With "only_looks" there is just that error.
[[nodiscard]] Json write_out(Machine& machine, const Json& request);

// The request "fill_out", which the first makes of a segment's holder. It writes only to drafts that exist.
void fill_out(Machine& machine, Connection& asker, const Json& request);

}  // namespace troth::keeper
