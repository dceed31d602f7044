#include "keeper/coordinator/machines/account.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace troth::keeper {

std::string Need::describe() const {
  const std::string more = detail.empty() ? "" : ": " + detail;
  const std::string read =
      readers.empty() ? "" : fmt::format(", which job {} reads in place,", *readers.begin());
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
      return fmt::format("the inputs of job {}{} must be copied{}", owner, read, more);
    case Kind::result:
      return fmt::format("the result of job {}{} must be copied{}", owner, read, more);
    case Kind::letters:
      return fmt::format("the messages and emitted files of job {} must be copied{}", owner, more);
    case Kind::set_aside:
      return fmt::format("{}, which is set aside, must be copied{}", owner, more);
    case Kind::marked:
      return fmt::format("a file of job {}, which may have been confirmed, must be copied{}", owner, more);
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

// Any other parting takes the disk whether or not it is waited for.
std::string Account::describe_crowding(const Need& need) const {
  if (parting_ != Parting::retire || need.kind < Need::Kind::checkpoint) return "";
  std::set<std::string> before;
  std::set<std::string> after;
  for (const auto& [name, label] : need.failure_domains) {
    const bool stays =
        !machines_.contains(name) && remainder_.is_up(name) && std::ranges::count(need.checked, name) > 0;
    if (stays) after.insert(label);
    if (stays || machines_.contains(name)) before.insert(label);
  }
  if (after.size() != 1 || before == after) return "";
  for (const auto& [label, away] : remainder_.failure_domains) {
    if (after.contains(label) || (away.empty() && !need.may_spread)) continue;
    return "its other copies are in one failure domain" +
           (away.empty() ? "" : fmt::format(" while {} is away; start it, or use troth forget", away));
  }
  return "";
}

void Account::note_reader(Need::Kind kind, const std::string& owner, const std::string& reader) {
  readers_[{kind, owner}].insert(reader);
}

void Account::enter(Need need) {
  if (parting_ == Parting::halt && need.kind > Need::Kind::group && need.kind != Need::Kind::cluster) return;
  if (!concerns(need.holders)) return;
  for (const std::string& name : need.holders)
    need.failure_domains[name] = remainder_.failure_domain_of(name);
  if (!need.is_being_checked && is_met(need)) {
    need.detail = describe_crowding(need);
    if (need.detail.empty()) return;
  }
  if (const auto found = readers_.find({need.kind, need.owner}); found != readers_.end())
    need.readers = found->second;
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
