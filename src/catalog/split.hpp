// Most of the voters can go on by themselves, and those who miss them cannot tell whether they do. So going
// on without them *splits* the cluster: the side that the operator told takes a new id, and the two sides
// never deal with each other again.
//
// The id travels in the layout. A machine is *taken along* when it first hears of it, however late, unless
// the operator named it or it has seen the former cluster go on.
#pragma once

#include "catalog/layout.hpp"

namespace troth::catalog {

// Whether `machine`, which has the id `cluster` and follows `own`, belongs with `successor`.
[[nodiscard]] bool is_taken_along(const Layout& successor, const std::string& machine,
                                  const std::string& cluster, const Layout& own);

// Why going on without `machines` needs the operator's consent.
[[nodiscard]] std::string describe_split(const std::vector<std::string>& machines);

}  // namespace troth::catalog
