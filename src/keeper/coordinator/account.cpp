#include "keeper/coordinator/account.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace troth::keeper {

std::string Need::describe() const {
  const std::string more = detail.empty() ? "" : ": " + detail;
  switch (kind) {
    case Kind::attempt:
      return fmt::format("job {} {}", owner, detail);
    case Kind::group:
      return fmt::format("job {} runs a group there", owner);
    case Kind::start:
      return fmt::format("job {} has started on no machine that stays{}", owner, more);
    case Kind::checkpoint:
      return fmt::format("job {} has its checkpoint there{}", owner, more);
    case Kind::group_checkpoint:
      return fmt::format("job {} has the checkpoint of a group there{}", owner, more);
    case Kind::cluster:
      return detail;
    case Kind::inputs:
      return fmt::format("the inputs of job {} must be copied{}", owner, more);
    case Kind::result:
      return fmt::format("the result of job {} must be copied{}", owner, more);
    case Kind::letters:
      return fmt::format("the messages and emitted files of job {} must be copied{}", owner, more);
    case Kind::set_aside:
      return fmt::format("{}, which is set aside, must be copied{}", owner, more);
    case Kind::unheard:
      return "the machines are being asked what they keep";
  }
  return detail;
}

Account::Account(Parting parting, const Names& machines, Remainder remainder)
    : parting_(parting), machines_(machines.begin(), machines.end()), remainder_(std::move(remainder)) {}

bool Account::concerns(const Names& holders) const {
  return std::ranges::any_of(holders, [this](const std::string& name) { return machines_.contains(name); });
}

bool Account::is_met(const Need& need) const {
  const auto copies = std::ranges::count_if(need.checked, [this](const std::string& name) {
    return !machines_.contains(name) && remainder_.is_up(name);
  });
  // They have gone already, so it is enough that they take nothing with them.
  if (parting_ == Parting::forget) return need.kind < Need::Kind::checkpoint || copies > 0;
  const std::size_t wanted = need.kind == Need::Kind::start ? 1 : 2;
  return need.is_settled &&
         std::cmp_greater_equal(copies, std::clamp<std::size_t>(remainder_.machines, 1, wanted));
}

void Account::enter(const Need& need) {
  if (parting_ == Parting::halt && need.kind > Need::Kind::group && need.kind != Need::Kind::cluster) return;
  if (!concerns(need.holders) || (!need.is_being_checked && is_met(need))) return;
  // No record names what is set aside, so its loss would go untold once its machine had retired.
  const bool counts_damaged = need.kind == Need::Kind::set_aside && parting_ == Parting::retire;
  for (const std::string& name : need.holders) {
    if (!machines_.contains(name) || (!counts_damaged && std::ranges::count(need.lacking, name) > 0))
      continue;
    if (Need& first = unmet_.try_emplace(name, need).first->second; need.kind < first.kind) first = need;
    if (!need.is_being_checked) {
      stranded_.insert(need.owner);
    } else if (doubt_.empty()) {
      doubt_ =
          need.owner.empty() ? need.describe() : "the copies of job " + need.owner + " are being checked";
    }
  }
}

const Need* Account::need_of(const std::string& machine) const {
  const auto found = unmet_.find(machine);
  return found == unmet_.end() ? nullptr : &found->second;
}

std::string Account::describe_loss() const {
  constexpr std::size_t most_named = 5;
  if (stranded_.empty()) return "";
  const std::size_t count = stranded_.size();
  Names named(stranded_.begin(), stranded_.end());
  named.resize(std::min(count, most_named));
  return fmt::format(
      "the last copies of the files or saved work of {} {} ({}{}) are on {}; start a keeper there until they "
      "are copied, or give --force to lose them",
      count, count == 1 ? "job" : "jobs", fmt::join(named, ", "), count > most_named ? ", ..." : "",
      fmt::join(machines_, ", "));
}

}  // namespace troth::keeper
