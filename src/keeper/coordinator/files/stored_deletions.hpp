// The deletions as the catalog holds them. One record has the latest. What would make that grow without bound
// lies in small records beside it: each older reign's lives, and the id and result of each job of reign 0.
#pragma once

#include "folder/lives.hpp"
#include "keeper/membership/ledger.hpp"

namespace troth::keeper {

// May throw.
[[nodiscard]] Deletions read_stored_deletions(const std::vector<catalog::Record>& records);

// Adds to `deleted` as Deletions::add() does, and writes what has changed.
void record_deletion(Ledger& ledger, Deletions& deleted, const std::string& id, const std::string& life,
                     const std::string& result);

}  // namespace troth::keeper
