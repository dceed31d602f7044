#include "keeper/rules/packed_layout.hpp"

#include <algorithm>

#include "control/policy.hpp"

namespace troth::keeper {

namespace {

// Consecutive machines of the order that are alike.
struct Stretch {
  std::array<std::uint32_t, 3> shape{};  // domains, and the nodes and workers of each
  std::uint32_t machines = 0;
};
TROTH_JSON(Stretch, shape, machines)

// A machine's partners are nearly always next to those of the machine before, so only the steps are sent.
using Steps = std::vector<std::vector<std::int64_t>>;

Steps steps_of(const Partners& partners) {
  Steps steps;
  std::map<std::size_t, std::int64_t> last;
  for (const std::vector<std::uint32_t>& own : partners) {
    steps.emplace_back();
    for (std::size_t index = 0; index < own.size(); ++index)
      steps.back().push_back(own[index] - std::exchange(last[index], own[index]));
  }
  return steps;
}

Partners partners_from(const Steps& steps) {
  Partners partners;
  std::map<std::size_t, std::int64_t> last;
  for (const std::vector<std::int64_t>& own : steps) {
    partners.emplace_back();
    for (std::size_t index = 0; index < own.size(); ++index)
      partners.back().push_back(static_cast<std::uint32_t>(last[index] += own[index]));
  }
  return partners;
}

}  // namespace

Json pack_layout(const Layout& layout) {
  std::vector<Stretch> stretches;
  for (auto first = layout.domains.begin(); first != layout.domains.end();) {
    const auto end = std::find_if(first, layout.domains.end(),
                                  [&](const launch::Domain& each) { return each.machine != first->machine; });
    const std::array shape{static_cast<std::uint32_t>(end - first), first->nodes, first->workers};
    if (stretches.empty() || stretches.back().shape != shape) stretches.push_back({shape});
    ++stretches.back().machines;
    first = end;
  }
  Names addresses;
  std::ranges::transform(layout.domains, std::back_inserter(addresses), &launch::Domain::address);
  std::map<std::size_t, std::vector<launch::Lingerer>> lingerers;  // by domain
  for (std::size_t index = 0; index < layout.domains.size(); ++index) {
    if (!layout.domains[index].lingerers.empty()) lingerers[index] = layout.domains[index].lingerers;
  }
  std::vector<std::uint32_t> loaders;
  std::ranges::transform(layout.restore, std::back_inserter(loaders), &launch::Part::domain);
  return {{"attempt", layout.attempt},
          {"key", layout.key},
          {"stretches", stretches},
          {"addresses", addresses},
          {"lingerers", lingerers},
          {"loaders", loaders},
          {"first_manifest", layout.restore.empty() ? "" : layout.restore.front().manifest},
          {"partners", steps_of(layout.partners)},
          {"spreads", layout.spreads},
          {"origin", layout.origin},
          {"repairs", layout.repairs}};
}

Layout unpack_layout(const Json& packed, const Order& order, const std::vector<SavedPart>& held) {
  Layout layout{.attempt = packed.at("attempt"), .key = packed.at("key")};
  layout.partners = partners_from(packed.at("partners"));
  packed.at("spreads").get_to(layout.spreads);
  packed.at("origin").get_to(layout.origin);
  packed.at("repairs").get_to(layout.repairs);
  const Json& addresses = packed.at("addresses");
  std::size_t position = 0;
  for (const Stretch& stretch : packed.at("stretches").get<std::vector<Stretch>>()) {
    const auto [domains, nodes, workers] = stretch.shape;
    for (const std::size_t end = position + stretch.machines; position < end; ++position) {
      for (std::uint32_t local = 0; local < domains; ++local)
        layout.domains.push_back(
            {addresses.at(layout.domains.size()), order.machines.at(position), nodes, workers});
    }
  }
  for (const Json& own : packed.at("lingerers")) own.at(1).get_to(layout.domains.at(own.at(0)).lingerers);
  for (const Json& loader : packed.at("loaders")) layout.restore.push_back({.domain = loader});
  if (!layout.restore.empty()) layout.restore.front().manifest = packed.at("first_manifest");
  for (const SavedPart& part : held) {
    if (part.domain < layout.restore.size()) layout.restore[part.domain].manifest = part.manifest;
  }
  return layout;
}

}  // namespace troth::keeper
