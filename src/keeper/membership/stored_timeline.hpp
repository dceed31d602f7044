// The Timeline as the catalog holds it. The leader's record has the present moment, so a coordinator is
// deposed by the very write that ends its timeline. Both functions may throw.
#pragma once

#include "catalog/service.hpp"
#include "control/records/timeline.hpp"

namespace troth::keeper {

[[nodiscard]] Timeline read_timeline(const std::vector<catalog::Record>& records);
// As catalog::Options::note_lapse.
[[nodiscard]] std::vector<catalog::Write> begin_timeline(const std::vector<catalog::Record>& records,
                                                         catalog::Lapse lapse);

}  // namespace troth::keeper
