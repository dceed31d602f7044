// Which domain of this attempt is home to the promises of earlier ones.
//
// The addresses of a space fall into 64 shards, and each shard has one heir. So what a lost machine held can
// be spread over many, and spread again after another loss.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>

#include "runtime/domain/names.hpp"
#include "runtime/domain/topology.hpp"

namespace troth::runtime {

inline constexpr std::uint32_t shard_count = 64;

inline std::uint32_t shard_of(const Address& address) {
  return child_name(std::uint64_t{address.creator} << 32 | address.slot, address.generation) % shard_count;
}

struct Shards {
  std::uint64_t space = 0;
  std::uint64_t bits = ~std::uint64_t{0};

  [[nodiscard]] bool has(const Address& address) const {
    return address.home == space && (bits >> shard_of(address) & 1) != 0;
  }
  // One of `shares` parts of nearly equal size, which together make the whole.
  [[nodiscard]] Shards share(std::uint32_t index, std::uint32_t shares) const {
    Shards part{space, 0};
    std::uint32_t turn = 0;
    for (std::uint64_t rest = bits; rest != 0; rest &= rest - 1) {
      if (turn++ % shares == index) part.bits |= rest & -rest;
    }
    return part;
  }
};

class Homes {
 public:
  void assign(Shards shards, DomainIndex heir) {
    Heirs& heirs = spaces_[static_cast<Space>(shards.space)];
    const auto known = std::ranges::find(heirs, heir, &Heir::domain);
    known != heirs.end() ? void(known->bits |= shards.bits) : heirs.push_back({shards.bits, heir});
  }
  void clear() { spaces_.clear(); }
  // Forgets what `domain` has inherited of the spaces that `is_unused` picks.
  template <class IsUnused>
  void forget(DomainIndex domain, const IsUnused& is_unused) {
    for (auto& [space, heirs] : spaces_) {
      const auto own = std::ranges::find(heirs, domain, &Heir::domain);
      if (own != heirs.end() && is_unused(space)) heirs.erase(own);
    }
  }

  [[nodiscard]] std::optional<DomainIndex> heir_of(const Address& address) const {
    const auto found = spaces_.find(address.home);
    if (found == spaces_.end()) return std::nullopt;
    for (const Heir& heir : found->second) {
      if (Shards{address.home, heir.bits}.has(address)) return heir.domain;
    }
    return std::nullopt;
  }
  [[nodiscard]] std::vector<Shards> inherited_by(DomainIndex domain) const {
    std::vector<Shards> all;
    for (const auto& [space, heirs] : spaces_) {
      const auto own = std::ranges::find(heirs, domain, &Heir::domain);
      if (own != heirs.end()) all.push_back({space, own->bits});
    }
    return all;
  }

 private:
  struct Heir {
    std::uint64_t bits;
    DomainIndex domain;
  };
  using Heirs = boost::container::small_vector<Heir, 1>;

  std::map<Space, Heirs> spaces_{{root_address.home, {{Shards().bits, 0}}}};
};

}  // namespace troth::runtime
