// The fixed tree by which a hot value leaves its home.
//
// Invariant: a home serves its first direct_readers(), and then only its children. Whoever gets a copy by the
// tree is *anchored*: it keeps that until the promise is freed, unless memory is short, and so never asks
// again. Hence no domain sends more than most_copies(), whenever the readers come.
#pragma once

#include "runtime/domain/overlay.hpp"

namespace troth::runtime {

// It costs nothing to make.
class ValueTree {
 public:
  ValueTree(const Topology& topology, DomainIndex home) : topology_(topology), home_(home) {}

  // A cluster without relays has a place for every domain.
  [[nodiscard]] std::uint32_t direct_readers() const {
    const std::uint32_t copies = 2 * Overlay::radix - 1;  // and one for a subscriber
    return std::max(copies, overlay().has_relays() ? 0 : 2 * most_children()) - most_children();
  }
  [[nodiscard]] std::uint32_t most_copies() const { return direct_readers() + most_children() + 1; }

  // Requires: `child` is not the home.
  [[nodiscard]] DomainIndex parent(DomainIndex child) const;
  // Where `reader` asks if the window of `relay` is taken: each of that one's siblings, and only then their
  // parent, which has no copies to spare.
  [[nodiscard]] DomainIndex detour(DomainIndex reader, DomainIndex relay) const;

 private:
  [[nodiscard]] Overlay overlay() const { return {topology_.domains(), home_}; }
  [[nodiscard]] bool is_flat() const {
    return topology_.machines() == 1 || topology_.machines() == topology_.domains();
  }
  // Few children leave more places for direct readers, and many keep a large cluster's tree shallow.
  [[nodiscard]] std::uint32_t most_children() const {
    if (!overlay().has_relays()) return topology_.domains() - 1;
    return is_flat() && !overlay().is_large() ? Overlay::radix / 2 : Overlay::radix;
  }

  const Topology& topology_;
  DomainIndex home_;
};

}  // namespace troth::runtime
