// A draft's name says which process writes it, so that a later one can remove it once that is surely dead.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// A path for a new draft. The first call for a folder removes the drafts there whose writers have died on
// this host. Those of other hosts and containers stay, since nothing here shows whether their writers live.
[[nodiscard]] fs::path new_draft_in(const fs::path& folder);

}  // namespace troth::keeper
