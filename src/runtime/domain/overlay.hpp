// How far handles have spread, and the fixed tree by which waves reach every domain.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "runtime/domain/topology.hpp"

namespace troth::runtime {

// How far a handle may have spread. The k-th domain that a holder sends it to is k steps further on than the
// holder. Whether it spreads by a loop, a tree or values inside values, no two domains are reached by the
// same sequence of steps, so at most 2^(n-1) domains are fewer than n steps from its maker.
class Spread {
 public:
  static constexpr std::uint8_t wide = 7;

  [[nodiscard]] bool has_passed() const { return count_ != 0; }
  void arrive(std::uint8_t steps) { steps_ = steps; }
  // Returns the steps of the handle that goes to `domain`.
  std::uint8_t pass_to(DomainIndex domain) {
    auto* const end = passed_to_.begin() + count_;
    return pass(static_cast<std::uint8_t>(std::find(passed_to_.begin(), end, domain) - passed_to_.begin()),
                domain);
  }
  // A value is written once for all its readers. It counts as a domain of its own, and its k-th reader adds k
  // - 1.
  std::uint8_t pass_in_value() { return pass(count_, UINT16_MAX); }

 private:
  std::uint8_t pass(std::uint8_t index, DomainIndex domain) {
    if (steps_ >= wide) return steps_;
    if (index == count_ && count_ < passed_to_.size())
      passed_to_.at(count_++) = static_cast<std::uint16_t>(domain);
    return steps_ + index + 1;
  }

  std::array<std::uint16_t, wide - 1> passed_to_{};
  std::uint8_t count_ = 0;
  std::uint8_t steps_ = 0;
};

class Overlay {
 public:
  static constexpr std::uint32_t radix = 8;

  Overlay(std::uint32_t domains, DomainIndex self) : domains_(domains), self_(self) {}

  // For waves. Requires: this domain is not `root`.
  [[nodiscard]] DomainIndex parent(DomainIndex root) const {
    const std::uint32_t rank = (self_ + domains_ - root) % domains_;
    return ((rank - 1) / radix + root) % domains_;
  }

  [[nodiscard]] bool has_relays() const { return domains_ > 2 * radix + 1; }

  // In a large cluster, even turning every reader away would swamp the home. So the holders of a handle that
  // has spread widely go by the tree first.
  [[nodiscard]] bool is_large() const { return domains_ > 64; }

 private:
  std::uint32_t domains_;
  DomainIndex self_;
};

}  // namespace troth::runtime
