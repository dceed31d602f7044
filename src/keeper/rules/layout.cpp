#include "keeper/rules/layout.hpp"

#include <algorithm>

#include "control/policy.hpp"
#include "keeper/rules/spreading.hpp"

namespace troth::keeper {

namespace {

std::vector<Spread> spreads_for(const Layout& layout, const Names& saved_by,
                                const std::vector<PreparedMachine>& machines) {
  std::vector<PartLoad> parts;
  for (const launch::Part& part : layout.restore)
    parts.push_back({.domain = part.domain, .adopted = saved_by[parts.size()].empty()});
  std::vector<std::uint64_t> budgets;
  for (const PreparedMachine& machine : machines) {
    const Share& share = *machine.share;
    budgets.insert(budgets.end(), share.domains.size(), share.domain_memory_bytes);
    for (std::size_t index = 0; index < share.part_bytes.size(); ++index) {
      const std::uint32_t part = share.parts.at(index).domain;
      if (part < parts.size()) parts[part].bytes = std::max(parts[part].bytes, share.part_bytes[index]);
    }
  }
  return spread_parts(parts, budgets);
}

Partners previous_partners(const std::vector<PreparedMachine>& machines) {
  const auto count = static_cast<std::uint32_t>(machines.size());
  std::multimap<std::uint32_t, std::uint32_t> holders;
  for (std::uint32_t position = 0; position < count; ++position) {
    for (const launch::Part& part : machines[position].share->parts) holders.emplace(part.domain, position);
  }
  Partners partners(count);
  for (std::uint32_t position = 0; position < count; ++position) {
    const std::vector<std::uint32_t>& own = machines[position].share->own_parts;
    if (own.empty()) continue;
    for (auto [holder, end] = holders.equal_range(own.front()); holder != end; ++holder) {
      if (holder->second != position) partners[position].push_back(holder->second);
    }
  }
  return partners;
}

}  // namespace

Layout make_layout(std::uint32_t attempt, std::string key, std::uint32_t parts,
                   const std::vector<PreparedMachine>& machines) {
  Layout layout{.attempt = attempt, .key = std::move(key)};
  Names names;
  Names failure_domains;
  Names saved_by(parts);
  std::map<std::string, std::vector<launch::Part>> held;
  for (const auto& [name, failure_domain, share] : machines) {
    names.push_back(name);
    failure_domains.push_back(failure_domain);
    layout.domains.insert(layout.domains.end(), share->domains.begin(), share->domains.end());
    if (share->domains.empty()) continue;
    held[name] = share->parts;
    for (const std::uint32_t part : share->own_parts) {
      if (part < parts) saved_by[part] = name;
    }
  }
  if (auto assigned = assign_parts(parts, saved_by, layout.domains, held))
    layout.restore = std::move(*assigned);
  layout.spreads = spreads_for(layout, saved_by, machines);
  layout.partners = choose_partners(names, previous_partners(machines), failure_domains);
  return layout;
}

}  // namespace troth::keeper
