#include "runtime/promise/value_tree.hpp"

namespace troth::runtime {

// Nodes that share a machine and no memory have a tree of their own, so a value enters each machine once.
DomainIndex ValueTree::parent(DomainIndex child) const {
  if (!overlay().has_relays()) return home_;
  // The node by which a value enters has children in both trees.
  const std::uint32_t radix = is_flat() ? most_children() : most_children() / 2;
  const auto above = [radix](std::uint32_t count, std::uint32_t below, std::uint32_t root) {
    return (((below + count - root) % count - 1) / radix + root) % count;
  };
  const std::uint32_t home_machine = topology_.machine_of(home_);
  const auto entry_of = [&](std::uint32_t machine) {
    const auto [first, count] = topology_.domains_of(machine);
    return machine == home_machine ? home_ : first + home_ % count;
  };
  const std::uint32_t own = topology_.machine_of(child);
  if (child == entry_of(own)) return entry_of(above(topology_.machines(), own, home_machine));
  const auto [first, count] = topology_.domains_of(own);
  return first + above(count, child - first, entry_of(own) - first);
}

// Each reader begins with another sibling, so that they share the load.
DomainIndex ValueTree::detour(DomainIndex reader, DomainIndex relay) const {
  const DomainIndex above = parent(relay);
  DomainIndex ancestor = reader;
  while (parent(ancestor) != above) ancestor = parent(ancestor);
  std::vector<DomainIndex> turns;
  for (DomainIndex each = 0; each < topology_.domains(); ++each) {
    if (each != home_ && each != ancestor && parent(each) == above) turns.push_back(each);
  }
  if (!turns.empty()) std::ranges::rotate(turns, turns.begin() + reader % std::ssize(turns));
  turns.push_back(above);
  return relay == ancestor ? turns.front() : *++std::ranges::find(turns, relay);
}

}  // namespace troth::runtime
