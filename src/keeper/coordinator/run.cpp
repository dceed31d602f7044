#include "keeper/coordinator/run.hpp"

#include <algorithm>

#include "keeper/coordinator/spreading.hpp"

namespace troth::keeper {

const Roster::Entry* Run::entry_of(std::size_t position) const {
  const Roster::Entry* entry = roster_.find(order_.machines[position]);
  const bool present =
      entry != nullptr && entry->state != "down" && entry->report.member.boot == order_.boots[position];
  return present ? entry : nullptr;
}

const Share* Run::share_of(std::size_t position) const {
  const Roster::Entry* entry = entry_of(position);
  if (entry == nullptr) return nullptr;
  const auto share = entry->report.shares.find(order_.submission.id);
  return share != entry->report.shares.end() && share->second.token == order_.token ? &share->second
                                                                                    : nullptr;
}

std::string Run::first_without(bool Share::*flag, std::size_t count) const {
  for (std::size_t position = 0; position < count; ++position) {
    const Share* share = share_of(position);
    if (share == nullptr || !(share->*flag)) return order_.machines[position];
  }
  return "";
}

std::size_t Run::count_with(bool Share::*flag) const {
  std::size_t count = 0;
  for (std::size_t position = 0; position < order_.working; ++position) {
    if (const Share* share = share_of(position); share != nullptr && share->*flag) ++count;
  }
  return count;
}

std::string Run::lost_machine() const {
  for (std::size_t position = 0; position < order_.machines.size(); ++position) {
    if (entry_of(position) == nullptr) return order_.machines[position];
  }
  return "";
}

std::vector<Run::Finding> Run::findings() const {
  std::vector<Finding> found;
  for (std::size_t position = 0; position < order_.machines.size(); ++position) {
    const Share* share = share_of(position);
    if (share != nullptr && share->verdict.trouble != Trouble::none)
      found.push_back({order_.machines[position], share->verdict});
  }
  std::ranges::stable_sort(found, {}, [](const Finding& finding) { return finding.verdict.trouble; });
  return found;
}

Layout Run::lay_out(std::string key) const {
  Layout layout{.attempt = order_.attempt, .key = std::move(key)};
  Names saved_by(order_.restore.parts);
  std::map<std::string, std::vector<launch::Part>> held;
  for (std::size_t position = 0; position < order_.working; ++position) {
    const Share& share = *share_of(position);
    layout.domains.insert(layout.domains.end(), share.domains.begin(), share.domains.end());
    held[order_.machines[position]] = share.parts;
    for (const std::uint32_t part : share.own_parts) {
      if (part < saved_by.size()) saved_by[part] = order_.machines[position];
    }
  }
  if (auto parts = assign_parts(order_.restore.parts, saved_by, layout.domains, held))
    layout.restore = std::move(*parts);
  layout.spreads = spreads_for(layout, saved_by);
  Names failure_domains;
  for (const std::string& name : order_.machines)
    failure_domains.push_back(roster_.find(name)->report.member.failure_domain);
  layout.partners = choose_partners(order_.machines, previous_partners(), failure_domains);
  return layout;
}

std::vector<Spread> Run::spreads_for(const Layout& layout, const Names& saved_by) const {
  std::vector<PartLoad> parts;
  for (const launch::Part& part : layout.restore)
    parts.push_back({.domain = part.domain, .adopted = saved_by[parts.size()].empty()});
  std::vector<std::uint64_t> budgets;
  for (std::size_t position = 0; position < order_.working; ++position) {
    const Share& share = *share_of(position);
    budgets.insert(budgets.end(), share.domains.size(), share.domain_memory_bytes);
    for (std::size_t index = 0; index < share.parts.size(); ++index) {
      const std::uint32_t part = share.parts[index].domain;
      if (part < parts.size()) parts[part].bytes = std::max(parts[part].bytes, share.part_bytes.at(index));
    }
  }
  return spread_parts(parts, budgets);
}

Partners Run::previous_partners() const {
  const auto count = static_cast<std::uint32_t>(order_.machines.size());
  std::multimap<std::uint32_t, std::uint32_t> holders;
  for (std::uint32_t position = 0; position < count; ++position) {
    for (const launch::Part& part : share_of(position)->parts) holders.emplace(part.domain, position);
  }
  Partners partners(count);
  for (std::uint32_t position = 0; position < count; ++position) {
    const std::vector<std::uint32_t>& own = share_of(position)->own_parts;
    if (own.empty()) continue;
    for (auto [holder, end] = holders.equal_range(own.front()); holder != end; ++holder) {
      if (holder->second != position) partners[position].push_back(holder->second);
    }
  }
  return partners;
}

Names Run::identities() const {
  Names names;
  for (std::size_t position = 0; position < order_.working; ++position)
    names.push_back(share_of(position)->identity);
  return names;
}

Usage Run::usage() const {
  Usage total;
  for (std::size_t position = 0; position < order_.working; ++position) {
    if (const Share* share = share_of(position)) total += share->usage;
  }
  return total;
}

std::uint32_t Run::cores(const Names& machines) const {
  std::map<std::string, std::uint32_t> by_host;
  for (const std::string& name : machines) {
    if (const Roster::Entry* entry = roster_.find(name)) {
      const Member& member = entry->report.member;
      by_host[member.host] = std::min(member.cores, by_host[member.host] + member.nodes * member.workers);
    }
  }
  std::uint32_t total = 0;
  for (const auto& [host, cores] : by_host) total += cores;
  return total;
}

}  // namespace troth::keeper
