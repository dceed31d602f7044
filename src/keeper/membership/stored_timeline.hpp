// The Timeline as the catalog holds it. The leader's record has the present moment, so a coordinator is
// deposed by the very write that ends its timeline. These functions may throw.
#pragma once

#include "catalog/service.hpp"
#include "control/records/timeline.hpp"

namespace troth::keeper {

[[nodiscard]] Timeline read_timeline(const std::vector<catalog::Record>& records);
// As catalog::Options::note_lapse.
[[nodiscard]] std::vector<catalog::Write> begin_timeline(const std::vector<catalog::Record>& records,
                                                         catalog::Lapse lapse);

// For a keeper that has claimed `leadership` and then read all the `records`, before it acts on them.
// `witnessed` is the Timeline on its board, or null if this process has had none. If the catalog may be from
// a backup, this begins a timeline, and brings both up to date. Returns false if the keeper must stand again.
[[nodiscard]] bool settle_timeline(catalog::Access& catalog, const Json& witnessed,
                                   catalog::Record& leadership, std::vector<catalog::Record>& records);

}  // namespace troth::keeper
