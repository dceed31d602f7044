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

// Returns false if a part has no copy on a machine that works.
bool restore(Layout& layout, std::uint32_t parts, const std::vector<PreparedMachine>& machines,
             HeldParts Share::*cut) {
  Names saved_by(parts);
  for (const auto& [name, failure_domain, share] : machines) {
    for (const std::uint32_t part : (share->*cut).own) {
      if (part < parts && !share->domains.empty()) saved_by[part] = name;
    }
  }
  std::map<std::string, std::vector<launch::Part>> held;
  for (const auto& [name, failure_domain, share] : machines) {
    held[name] = (share->*cut).parts;
    if (planted<"young-cut-mended-from-commit">)
      std::ranges::copy(share->committed.parts, std::back_inserter(held[name]));
  }
  auto assigned = assign_parts(parts, saved_by, layout.domains, held);
  if (!assigned) return false;
  layout.restore = std::move(*assigned);
  layout.spreads = spreads_for(layout, saved_by, machines, cut);
  return true;
}

// For each machine, those that have its files, the latest first.
Partners previous_partners(const std::vector<PreparedMachine>& machines) {
  Partners partners(machines.size());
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
  add_holders(&Share::pending);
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
                   std::uint32_t pending_parts) {
  Layout layout{.attempt = attempt, .key = std::move(key)};
  Names names;
  Names failure_domains;
  for (const auto& [name, failure_domain, share] : machines) {
    names.push_back(name);
    failure_domains.push_back(failure_domain);
    layout.domains.insert(layout.domains.end(), share->domains.begin(), share->domains.end());
  }
  if (pending_parts > 0 && !planted<"pending-cut-ignored"> &&
      restore(layout, pending_parts, machines, &Share::pending)) {
    layout.origin = Layout::Origin::pending;
  } else if (young_parts > 0 && !planted<"young-cut-ignored"> &&
             restore(layout, young_parts, machines, &Share::young)) {
    layout.origin = Layout::Origin::young;
  } else {
    (void)restore(layout, parts, machines, &Share::committed);
  }
  layout.partners = choose_partners(names, previous_partners(machines), failure_domains);
  if (layout.is_past_checkpoint()) list_repairs(layout, parts, machines);
  return layout;
}

}  // namespace troth::keeper
