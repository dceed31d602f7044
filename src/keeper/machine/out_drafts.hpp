// The folders in a job's `--out` in which its tries keep their drafts; see out_folder.hpp. Each is private,
// and has a name that nobody can know beforehand.
#pragma once

#include "control/guarded_folder.hpp"

namespace troth::keeper {

// How the names of all that a job keeps in its `--out` begin.
[[nodiscard]] std::string hidden_name_of(const std::string& life);

[[nodiscard]] GuardedFolder make_drafts(const GuardedFolder& out, const std::string& life,
                                        const std::string& token);

// Throws unless it has gone. Another account can give that name to any of this one's folders, so nothing is
// deleted but drafts.
void remove_drafts(const GuardedFolder& out, const std::string& entry);
// Those of every try of that life, but for the entry that is `spared`.
void remove_all_drafts(const GuardedFolder& out, const std::string& life, const std::string& spared = "");

}  // namespace troth::keeper
