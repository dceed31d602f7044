#include "keeper/coordinator/attempts/run.hpp"

#include <algorithm>

#include "keeper/rules/layout.hpp"

namespace troth::keeper {

const Roster::Entry* Run::entry_of(std::size_t position) const {
  const Roster::Entry* entry = roster_.find(order_.machines[position]);
  const bool present =
      entry != nullptr && !entry->is_given_up() && entry->report.member.boot == order_.boots[position];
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

bool Run::has_lingerers() const {
  const auto has_some = [](const launch::Domain& domain) { return !domain.lingerers.empty(); };
  for (std::size_t position = 0; position < order_.working; ++position) {
    const Share* share = share_of(position);
    if (share != nullptr && std::ranges::any_of(share->domains, has_some)) return true;
  }
  return false;
}

std::vector<Finding> Run::findings() const {
  std::vector<Finding> found;
  for (std::size_t position = 0; position < order_.machines.size(); ++position) {
    const Share* share = share_of(position);
    if (share != nullptr && share->verdict.trouble != Trouble::none)
      found.push_back({order_.machines[position], share->verdict});
  }
  sort_by_trouble(found);
  return found;
}

Layout Run::lay_out(std::string key) const {
  std::vector<PreparedMachine> machines;
  for (const std::string& name : order_.machines)
    machines.push_back({name, roster_.find(name)->report.member.failure_domain, share_of(machines.size())});
  return make_layout(order_.attempt, std::move(key), order_.restore.parts, machines, order_.young.parts,
                     order_.pending.parts);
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
