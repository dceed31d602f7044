// Which machines are likely to fail together, and how to keep things apart from each other.
//
// Machines with the same --failure-domain are, and so are those with none. Within one label, so are
// neighbours in the order of names, which is taken as a ring.
#pragma once

#include <optional>
#include <set>

#include "control/records.hpp"

namespace troth::keeper {

// Puts "m2" before "m10".
struct NaturalOrder {
  bool operator()(const std::string& left, const std::string& right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

// Returns `label`, or throws std::invalid_argument if it cannot be one. "" is no label.
const std::string& checked_failure_domain(const std::string& label);

struct Location {
  std::string machine;
  std::string failure_domain;
};
using Locations = std::vector<Location>;  // in NaturalOrder

// The others of `all`, best first, as holders of a copy of something on `machine`. Without a `turn` the first
// is halfway round, so that each machine has its own. With one, it is any of the best.
[[nodiscard]] Names spare_order(const std::string& machine, const Locations& all,
                                std::optional<std::size_t> turn = {});

// As many machines as `holders`, of which one failure takes as few as `all` allows. They are `holders` if no
// label and no third of the names has most of those. The first of `holders` stays, and none of `unable`
// comes.
[[nodiscard]] Names spread_holders(const Names& holders, const Locations& all,
                                   const std::set<std::string>& unable = {});

}  // namespace troth::keeper
