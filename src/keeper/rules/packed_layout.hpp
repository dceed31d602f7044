// A Layout as the board carries it. Every relay sends it to each of its children, so it leaves out what the
// attempt's Order or a machine's own disk says already: a domain costs an address and a few numbers.
#pragma once

#include "folder/checkpoint_store.hpp"

namespace troth::keeper {

// Requires: the domains are in the order of their machines, and those of one machine have one shape.
[[nodiscard]] Json pack_layout(const Layout& layout);

// Only the first part and those in `held` get their manifests back.
[[nodiscard]] Layout unpack_layout(const Json& packed, const Order& order,
                                   const std::vector<SavedPart>& held);

}  // namespace troth::keeper
