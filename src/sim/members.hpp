// Which machines each attempt runs on.
#pragma once

#include "sim/settings.hpp"

namespace troth::sim {

struct Member {
  std::uint32_t number = 0;  // a machine keeps it, and with it its speed and its checkpoint files
  runtime::Topology::Shape shape;
};
using Members = std::vector<Member>;

// By domain. As with real keepers, survivors stay in order and a replacement comes where the lost one was.
Members draw_members(const Settings& settings, Dice& dice, std::uint32_t attempt, const Members& before);

runtime::Topology topology_of(const Members& members, std::uint32_t domains_on_a_machine);

}  // namespace troth::sim
