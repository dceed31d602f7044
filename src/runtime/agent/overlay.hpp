// The fixed tree by which a hot value leaves its home, and by which waves reach every domain.
#pragma once

#include <cstdint>

#include "runtime/core/topology.hpp"

namespace troth::runtime {

class Overlay {
 public:
  static constexpr std::uint32_t radix = 8;

  Overlay(std::uint32_t domains, DomainIndex self) : domains_(domains), self_(self) {}

  // Requires: this domain is not `root`.
  [[nodiscard]] DomainIndex parent(DomainIndex root) const {
    const std::uint32_t rank = (self_ + domains_ - root) % domains_;
    return ((rank - 1) / radix + root) % domains_;
  }

  // How many readers a home serves itself before it sends the rest to the tree. A relay that does not read
  // the value is a wasted copy, which in a small cluster costs more than the tree saves.
  [[nodiscard]] std::uint32_t direct_readers() const {
    return domains_ <= 2 * radix + 1 ? UINT32_MAX : is_large() ? radix : 2 * radix;
  }

  // In a large cluster, even turning every reader away would swamp the home. So a handle that is seen to go
  // to many domains is marked wide, and its holders go by the tree first.
  [[nodiscard]] bool is_large() const { return domains_ > 64; }
  static constexpr int destinations_until_wide = 16;

 private:
  std::uint32_t domains_;
  DomainIndex self_;
};

}  // namespace troth::runtime
