#include "sim/members.hpp"

namespace troth::sim {
namespace {

runtime::Topology::Shape draw_shape(const Settings& settings, Dice& dice) {
  if (!settings.uneven) return settings.shape;
  return {dice.between(1, settings.shape.nodes), dice.between(1, settings.shape.workers)};
}

Members draw_afresh(const Settings& settings, Dice& dice, std::uint32_t count) {
  Members members(count);
  for (std::uint32_t index = 0; index < count; ++index) members[index] = {index, draw_shape(settings, dice)};
  return members;
}

}  // namespace

Members draw_members(const Settings& settings, Dice& dice, std::uint32_t attempt, const Members& before) {
  if (attempt == 1) return draw_afresh(settings, dice, settings.domains);
  if (settings.uneven && !settings.attrition)
    return draw_afresh(settings, dice, dice.between((settings.domains + 1) / 2, settings.domains + 2));

  const Loss& loss = settings.loss;
  const auto count = static_cast<std::uint32_t>(before.size());
  std::uint32_t unused = attempt << 16;
  Members members;
  for (std::uint32_t index = 0; index < count; ++index) {
    if (!(settings.attrition ? dice.one_in(8) : loss.ends(attempt - 1) && loss.takes(index, count))) {
      members.push_back(before[index]);
    } else if (settings.attrition ? dice.one_in(4) : loss.replaced) {
      members.push_back({unused++, before[index].shape});
    }
  }
  if (members.empty() || (settings.attrition && dice.one_in(6)))
    members.push_back({unused, draw_shape(settings, dice)});
  return members;
}

runtime::Topology topology_of(const Members& members, std::uint32_t domains_on_a_machine) {
  std::vector<runtime::Topology::Shape> shapes;
  std::vector<std::size_t> machines;
  for (const Member& member : members) {
    shapes.push_back(member.shape);
    machines.push_back(member.number / domains_on_a_machine);
  }
  return runtime::Topology(std::move(shapes), machines);
}

}  // namespace troth::sim
