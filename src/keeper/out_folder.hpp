// Writing a result's files to a folder that the machines share. A holder of the head makes a draft of each.
// Holders of the segments fill those, and when all have, each reads its own bytes back. Only then do the
// files get their names.
#pragma once

#include "keeper/machine.hpp"

namespace troth::keeper {

// The request "write_out". Its answer says whether the files are "written", and has an "error" or "".
[[nodiscard]] Json write_out(Machine& machine, const Json& request);

// The request "fill_out", which the first makes of a segment's holder.
void fill_out(Machine& machine, Connection& asker, const Json& request);

}  // namespace troth::keeper
