#include "keeper/rules/layout.hpp"

#include <algorithm>

#include "base/plant.hpp"
#include "control/policy.hpp"
#include "keeper/rules/spreading.hpp"

namespace troth::keeper {

namespace {

std::vector<Spread> spreads_for(const Layout& layout, const Names& saved_by,
                                const std::vector<PreparedMachine>& machines, HeldParts Share::*cut) {
  std::vector<PartLoad> parts;
  for (const launch::Part& part : layout.restore)
    parts.push_back({.domain = part.domain, .adopted = saved_by[parts.size()].empty()});
  std::vector<std::uint64_t> budgets;
  for (const PreparedMachine& machine : machines) {
    const Share& share = *machine.share;
    budgets.insert(budgets.end(), share.domains.size(), share.domain_memory_bytes);
    const HeldParts& held = share.*cut;
    for (std::size_t index = 0; index < held.bytes.size(); ++index) {
      const std::uint32_t part = held.parts.at(index).domain;
      if (part < parts.size()) parts[part].bytes = std::max(parts[part].bytes, held.bytes[index]);
    }
  }
  return spread_parts(parts, budgets);
}

using Holders = std::multimap<std::uint32_t, std::uint32_t>;  // positions, by part

Holders holders_of(const std::vector<PreparedMachine>& machines, HeldParts Share::*cut) {
  Holders holders;
  for (std::uint32_t position = 0; position < machines.size(); ++position) {
    for (const launch::Part& part : (machines[position].share->*cut).parts)
      holders.emplace(part.domain, position);
  }
  return holders;
}

// Another holder of that part which has the heir's own too, and so all that the heir will need copied.
std::optional<std::uint32_t> ready_partner(const std::vector<PreparedMachine>& machines,
                                           HeldParts Share::*cut, const Holders& holders, std::uint32_t heir,
                                           std::uint32_t part) {
  const std::vector<std::uint32_t>& own = (machines[heir].share->*cut).own;
  for (auto [other, end] = holders.equal_range(part); other != end && !own.empty(); ++other) {
    const std::vector<launch::Part>& held = (machines[other->second].share->*cut).parts;
    if (other->second != heir && std::ranges::count(held, own.front(), &launch::Part::domain) > 0)
      return other->second;
  }
  return std::nullopt;
}

// Returns false if a part has no copy on a machine that works. Enters the ready partners of heirs.
bool restore(Layout& layout, std::uint32_t parts, const std::vector<PreparedMachine>& machines,
             HeldParts Share::*cut) {
  const Holders holders = holders_of(machines, cut);
  Names saved_by(parts);
  for (const auto& [name, failure_domain, share] : machines) {
    for (const std::uint32_t part : (share->*cut).own) {
      if (part < parts && !share->domains.empty()) saved_by[part] = name;
    }
  }
  const auto is_ready = [&](const Holders::value_type& holder) {
    return !machines[holder.second].share->domains.empty() &&
           ready_partner(machines, cut, holders, holder.second, holder.first);
  };
  std::map<std::string, std::vector<launch::Part>> held;
  for (std::uint32_t position = 0; position < machines.size(); ++position) {
    const auto& [name, failure_domain, share] = machines[position];
    std::ranges::copy_if((share->*cut).parts, std::back_inserter(held[name]), [&](const launch::Part& part) {
      const auto [first, end] = holders.equal_range(part.domain);
      return part.domain >= parts || !saved_by[part.domain].empty() || is_ready({part.domain, position}) ||
             std::none_of(first, end, is_ready);
    });
    if (planted<"young-cut-mended-from-commit">)
      std::ranges::copy(share->committed.parts, std::back_inserter(held[name]));
  }
  auto assigned = assign_parts(parts, saved_by, layout.domains, held);
  if (!assigned) return false;
  layout.restore = std::move(*assigned);
  layout.spreads = spreads_for(layout, saved_by, machines, cut);
  for (const auto& [part, position] : holders) {
    if (part >= parts || !saved_by[part].empty() ||
        layout.domains[layout.restore[part].domain].machine != machines[position].name)
      continue;
    if (const auto ready = ready_partner(machines, cut, holders, position, part))
      layout.partners[position] = {*ready};
  }
  return true;
}

// Adds to the `partners` of each machine those that have its files, the latest first.
Partners previous_partners(const std::vector<PreparedMachine>& machines, Partners partners) {
  const auto add = [&](std::uint32_t machine, std::uint32_t partner) {
    if (partner != machine && std::ranges::count(partners[machine], partner) == 0)
      partners[machine].push_back(partner);
  };
  const auto add_holders = [&](HeldParts Share::*cut) {
    const Holders holders = holders_of(machines, cut);
    for (std::uint32_t position = 0; position < machines.size(); ++position) {
      const std::vector<std::uint32_t>& own = (machines[position].share->*cut).own;
      if (own.empty()) continue;
      for (auto [holder, end] = holders.equal_range(own.front()); holder != end; ++holder)
        add(position, holder->second);
    }
  };
  add_holders(&Share::young);
  for (std::uint32_t position = 0; position < machines.size(); ++position) {
    for (const std::string& name : machines[position].share->senders) {
      if (const auto sender = std::ranges::find(machines, name, &PreparedMachine::name);
          sender != machines.end())
        add(static_cast<std::uint32_t>(sender - machines.begin()), position);
    }
  }
  add_holders(&Share::committed);
  return partners;
}

// Of several holders it is the saver, whose partners need most of those files anyway, or else the first.
void list_repairs(Layout& layout, std::uint32_t parts, const std::vector<PreparedMachine>& machines) {
  const Holders holders = holders_of(machines, &Share::committed);
  for (std::uint32_t part = 0; part < parts && !planted<"commit-left-unrepaired">; ++part) {
    const auto [first, end] = holders.equal_range(part);
    if (first == end) continue;
    const auto saver = std::find_if(first, end, [&](const auto& holder) {
      const Share& share = *machines[holder.second].share;
      return !share.domains.empty() && std::ranges::count(share.committed.own, part) > 0;
    });
    const std::uint32_t sender = (saver != end ? saver : first)->second;
    if (holders.count(part) <= layout.partners[sender].size()) layout.repairs.emplace_back(part, sender);
  }
}

}  // namespace

Layout make_layout(std::uint32_t attempt, std::string key, std::uint32_t parts,
                   const std::vector<PreparedMachine>& machines, std::uint32_t young_parts,
                   bool wants_third_copy) {
  Layout layout{.attempt = attempt, .key = std::move(key)};
  Names names;
  Names failure_domains;
  for (const auto& [name, failure_domain, share] : machines) {
    names.push_back(name);
    failure_domains.push_back(failure_domain);
    layout.domains.insert(layout.domains.end(), share->domains.begin(), share->domains.end());
  }
  layout.partners.resize(machines.size());
  layout.is_from_young = young_parts > 0 && !planted<"young-cut-ignored"> &&
                         restore(layout, young_parts, machines, &Share::young);
  if (!layout.is_from_young) (void)restore(layout, parts, machines, &Share::committed);
  layout.partners = choose_partners(names, previous_partners(machines, layout.partners), failure_domains,
                                    wants_third_copy && partners_wanted(machines.size()) == 1);
  if (layout.is_from_young) list_repairs(layout, parts, machines);
  return layout;
}

}  // namespace troth::keeper
