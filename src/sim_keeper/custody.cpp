#include "sim_keeper/custody.hpp"

#include <fmt/ranges.h>

namespace troth::keeper::simulated {

std::set<std::string> Custody::holders_of(const std::string& name) const {
  std::set<std::string> holders;
  for (const auto& [holder, machine] : machines_) {
    if (machine.disk.kept.contains(name)) holders.insert(holder);
  }
  return holders;
}

std::set<std::string> Custody::counted_for(const std::string& name, Instant since) const {
  std::set<std::string> counted = holders_of(name);
  if (const auto destroyed = destroyed_.find(name); destroyed != destroyed_.end()) {
    for (const auto& [machine, loss] : destroyed->second) {
      if (loss.at > since && now() < loss.counts_until) counted.insert(machine);
    }
  }
  return counted;
}

void Custody::promise(const std::string& name, const std::string& life, Kind kind) {
  promises_[name] = {life, kind};
  ever_promised_.insert(name);
  if (is_alone_ && holders_of(name).size() == 1) destroyed_[name]["no second machine"] = {};
  if (counted_for(name).size() < 2)
    violation(
        fmt::format("G5: the catalog has {}, which is only on [{}]", name, fmt::join(holders_of(name), " ")));
}

void Custody::release(const std::string& life, Kind kind) {
  std::erase_if(promises_,
                [&](const auto& each) { return each.second.life == life && each.second.kind == kind; });
}

void Custody::require_recorded(const std::string& name, const char* what) const {
  if (!ever_promised_.contains(name))
    violation(fmt::format("G5: {} {} before the catalog has it", name, what));
}

void Custody::check_holders(const std::string& name, const Names& holders) const {
  const std::set named(holders.begin(), holders.end());
  if (named.size() < 2 && !is_alone_) violation(fmt::format("G5: {} is said to have one copy", name));
  if (!std::ranges::includes(counted_for(name), named))
    violation(fmt::format("G5: {} is said to be on [{}], and is on [{}]", name, fmt::join(holders, " "),
                          fmt::join(holders_of(name), " ")));
}

void Custody::doubt_all() {
  for (auto& [name, promise] : promises_) promise.is_doubted = true;
}

void Custody::reaffirm(const std::string& name, const std::string& life) {
  if (const auto promise = promises_.find(name); promise != promises_.end() && promise->second.life == life) {
    promise->second.is_doubted = false;
  } else {
    bereft_.insert(life);
  }
}

void Custody::drop_doubted() {
  std::erase_if(promises_, [this](const auto& each) {
    const auto is_marked = [&](const std::string& holder) {
      return machines_.at(holder).disk.kept.at(each.first).is_provisional;
    };
    const auto holders = holders_of(each.first);
    return each.second.is_doubted &&
           (each.second.kind == Kind::input || (!holders.empty() && std::ranges::all_of(holders, is_marked)));
  });
}

void Custody::on_kept(const Machine& machine, const std::string& name) {
  log_line(fmt::format("{} keeps {}", machine.name, name));
  if (!destroyed_.contains(name) || holders_of(name).size() < 2) return;
  for (auto& [other, loss] : destroyed_[name]) loss.counts_until = std::min(loss.counts_until, now() + 15s);
}

void Custody::on_released(const Machine& machine, const std::string& name) const {
  log_line(fmt::format("{} releases {}", machine.name, name));
  if (is_promised(name) && counted_for(name).size() < 2)
    violation(fmt::format("G7: {} has released {}, which leaves it on [{}]", machine.name, name,
                          fmt::join(holders_of(name), " ")));
}

void Custody::on_let_go(const Machine& machine, std::size_t copies_due) {
  let_go_.insert(machine.name);
  const auto is_gone = [this](const std::string& other) {
    return let_go_.contains(other) || other == "no second machine";
  };
  for (const auto& [name, kept] : machine.disk.kept) {
    std::set<std::string> others = counted_for(name);
    others.erase(machine.name);
    if (is_promised(name) && (others.size() < copies_due || std::ranges::all_of(others, is_gone)))
      violation(fmt::format("G7: {} is let go, which leaves {} on [{}]", machine.name, name,
                            fmt::join(others, " ")));
  }
  // The one machine that stays may have been sharing its files with this one.
  if (copies_due < 2) on_loss(machine, {});
}

void Custody::on_forgotten(const Machine& machine, bool may_take_last_copies) {
  for (const auto& [name, kept] : machine.disk.kept) {
    if (is_promised(name) && counted_for(name, now() - 5s).size() < 2 && !may_take_last_copies)
      violation(fmt::format("G7: {} is forgotten with the last copy of {}", machine.name, name));
  }
  on_loss(machine, {});
}

bool Custody::bears_loss(const Machine& machine, const Disk& rest) const {
  return std::ranges::all_of(machine.disk.kept, [&](const auto& each) {
    const std::size_t copies = holders_of(each.first).size();
    return rest.kept.contains(each.first) || !is_promised(each.first) ||
           (copies > 1 && copies == counted_for(each.first).size());
  });
}

void Custody::on_loss(const Machine& machine, const Disk& rest) {
  for (const auto& [name, kept] : machine.disk.kept) {
    if (rest.kept.contains(name)) continue;
    log_line(fmt::format("{} loses {}", machine.name, name));
    destroyed_[name][machine.name] = {};
  }
}

bool Custody::has_lost_file_of(const std::string& life, std::optional<Kind> kind) const {
  return (!kind && bereft_.contains(life)) || std::ranges::any_of(promises_, [&](const auto& each) {
           return each.second.life == life && each.second.kind == kind.value_or(each.second.kind) &&
                  holders_of(each.first).empty();
         });
}

std::string Custody::describe_shortfall() const {
  for (const auto& [name, promise] : promises_) {
    if (const std::set<std::string> holders = holders_of(name); holders.size() == 1)
      return fmt::format("G7: {} is only on {}", name, *holders.begin());
  }
  return "";
}

}  // namespace troth::keeper::simulated
