// The checkpoints of groups on one machine's disk. Each lies in a *store*, which is a folder of the
// CheckpointStore. A Hand has one for each group that it is told of. A *shelter* is a store that only the
// coordinator fills and removes; see coordinator/group_shelter.hpp. Every function blocks, and may throw.
#pragma once

#include "keeper/machine/machine.hpp"
#include "keeper/rules/group_records.hpp"

namespace troth::keeper {

// Notes beside the checkpoint whose it is, so that a later dispatcher can use it.
void note_group(const Machine& machine, const std::string& store, const std::string& life,
                const GroupOrder& order);
// Those of the Hand's stores. One that has none, or is another life's, is removed.
[[nodiscard]] std::vector<GroupOrder> orders_on_disk(Machine& machine, const Order& job);
void remove_group_stores(Machine& machine, const std::string& job);

// With `rereads`, a part counts only if its files read right from the disk.
[[nodiscard]] std::vector<GroupCopy> list_group_copies(Machine& machine, const std::string& job,
                                                       const std::string& life, bool rereads);
// Has the part brought here from the first of `sources` that gives it, unless it is here.
[[nodiscard]] GroupCopy shelter_group_part(Machine& machine, const std::string& job, const std::string& life,
                                           const std::vector<GroupCopy>& sources, std::uint32_t part);
// The same into a store whose attempt `token` has begun. Returns "", or why the last source did not.
[[nodiscard]] std::string fetch_group_part(const Machine& machine, const std::string& store,
                                           const std::string& token, const std::vector<GroupCopy>& sources,
                                           std::uint32_t part);

}  // namespace troth::keeper
