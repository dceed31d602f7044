#include "keeper/coordinator/files/part_mover.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration inventory_patience = 6s;  // a salvage comes first
constexpr std::size_t most_moves = 128;
constexpr std::size_t tries_for_a_part = 4;

Order moving_order(Order order, const Roster& roster, const PartMover::Charge& charge) {
  order.token = security::random_hex(8);
  std::set<std::string> listed;
  for (const Names* names : {&charge.targets, &charge.sources}) {
    for (const std::string& name : *names) {
      if (!roster.is_up(name) || !listed.insert(name).second) continue;
      order.machines.push_back(name);
      order.boots.push_back(roster.find(name)->report.member.boot);
    }
  }
  return order;
}

}  // namespace

std::vector<std::uint32_t> reread_parts(const Caller& caller, const std::string& address,
                                        const std::string& job, const Checkpoint& checkpoint,
                                        Rereading reading) {
  const Json request{{"job", job}, {"checkpoint", checkpoint}, {"changed", reading == Rereading::changed}};
  return caller.call(address, "reread_parts", request).at("parts");
}

std::string find_unreadable(const Run& run, HeldParts Share::*cut) {
  for (std::size_t position = 0; position < run.order().machines.size(); ++position) {
    if (const Share* const share = run.share_of(position);
        share != nullptr && !(share->*cut).unreadable.empty())
      return fmt::format("on {}, {}", run.order().machines[position], (share->*cut).unreadable);
  }
  return "";
}

PartMover::PartMover(Leadership& leadership, Order order, Charge charge)
    : leadership_(leadership),
      charge_(std::move(charge)),
      run_(leadership.roster, moving_order(std::move(order), leadership.roster, charge_)),
      lifetime_(leadership.machine.loop),
      parts_(cut().parts) {
  for (const std::string& name : charge_.targets) {
    targets_[name] = leadership.roster.find(name)->report.member.failure_domain;
    wants_two_domains_ |= charge_.copies > 1 && targets_.at(name) != targets_.at(charge_.targets.front());
  }
}

bool PartMover::advance() {
  const std::string silent = hear_machines();
  const bool is_patient =
      !silent.empty() && now() < began_ + inventory_patience + 4 * leadership_.tree.allowance();
  if (!silent.empty() && !is_patient) problem_ = silent + " does not say which parts it has";
  if (readings_ > 0) return false;
  if (!is_patient || !targets_.contains(silent)) begin_moves();
  return moves_ == 0 && (!is_patient || is_complete());
}

std::string PartMover::hear_machines() {
  std::string silent;
  for (std::size_t position = 0; position < order().machines.size(); ++position) {
    const std::string& name = order().machines[position];
    const Share* const share = run_.share_of(position);
    if (share != nullptr && share->prepared) {
      if (!heard_.insert(name).second) continue;
      const HeldParts& held = charge_.is_for_young ? share->young : share->committed;
      for (std::size_t index = 0; index < held.parts.size(); ++index) {
        const launch::Part& part = held.parts[index];
        if (part.domain >= parts_.size()) continue;
        parts_[part.domain].memory_bytes = held.bytes.at(index);
        parts_[part.domain].holders.push_back(name);
        if (std::ranges::count(held.own, part.domain) > 0) parts_[part.domain].saver = name;
      }
      if (!held.unreadable.empty()) {
        withholding_.insert(name);
        problem_ = fmt::format("on {}, {}", name, held.unreadable);
      }
      if (charge_.rereads && targets_.contains(name) && !held.parts.empty()) reread(name);
    } else if (share != nullptr && share->verdict.trouble != Trouble::none) {
      problem_ = fmt::format("on {}, {}", name, share->verdict.text);
    } else if (run_.has_lost(position)) {
      problem_ = name + " was lost";
      if (heard_.erase(name) == 0) continue;
      for (Part& part : parts_) std::erase(part.holders, name);
    } else if (silent.empty()) {
      silent = name;
    }
  }
  return silent;
}

void PartMover::reread(const std::string& target) {
  ++readings_;
  const auto conclude = lifetime_.bind([this, target](const std::vector<std::uint32_t>& sound) {
    --readings_;
    for (std::uint32_t part = 0; part < parts_.size(); ++part) {
      if (std::ranges::count(sound, part) > 0 || std::erase(parts_[part].holders, target) == 0) continue;
      withholding_.insert(target);
      problem_ = target + " cannot read a part";
    }
    leadership_.wake();
  });
  in_background([caller = leadership_.machine.caller,
                 address = leadership_.roster.find(target)->report.member.address,
                 job = order().submission.id, checkpoint = cut(), conclude] {
    std::vector<std::uint32_t> sound;
    run_logged([&] { sound = reread_parts(caller, address, job, checkpoint); });
    conclude(sound);
  });
}

// A part goes to the target that would otherwise load the fewest.
void PartMover::begin_moves() {
  std::map<std::string, std::size_t, NaturalOrder> loads;
  for (const std::string& target : charge_.targets) {
    if (heard_.contains(target)) loads[target] = 0;
  }
  for (const Part& part : parts_) {
    if (loads.contains(part.taker)) ++loads[part.taker];
    for (const std::string& name : part.holders) {
      if (loads.contains(name) && (name == part.saver || !loads.contains(part.saver))) ++loads[name];
    }
  }
  for (std::uint32_t index = 0; index < parts_.size() && moves_ < most_moves; ++index) {
    const Part& part = parts_[index];
    const std::size_t failures = part.failed_takers.size();
    if (part.holders.empty() || !part.taker.empty() || failures >= tries_for_a_part || is_placed(part))
      continue;
    const std::multiset<std::string> domains = failure_domains_of(part);
    const auto is_near = [&](const std::string& name) { return domains.contains(targets_.at(name)); };
    const auto target = std::ranges::min_element(loads, {}, [&](const auto& each) {
      return std::tuple(std::ranges::count(part.holders, each.first),
                        std::ranges::count(part.failed_takers, each.first), is_near(each.first), each.second);
    });
    if (target == loads.end() || std::ranges::count(part.holders, target->first) > 0) continue;
    if (domains.size() >= charge_.copies && is_near(target->first)) continue;
    ++target->second;
    // Each begins with its own part, so that partners share the sending.
    const auto first =
        static_cast<std::size_t>(std::ranges::find(part.holders, part.saver) - part.holders.begin());
    move(index, part.holders[(first + charge_.turn + failures) % part.holders.size()], target->first);
  }
}

void PartMover::move(std::uint32_t part, const std::string& source, const std::string& target) {
  const auto address_of = [this](const std::string& name) {
    return leadership_.roster.find(name)->report.member.address;
  };
  ++moves_;
  parts_[part].taker = target;
  const auto conclude = lifetime_.bind([this, part, source, target](const std::string& error) {
    --moves_;
    Part& moved = parts_[part];
    moved.taker.clear();
    (error.empty() && heard_.contains(target) ? moved.holders : moved.failed_takers).push_back(target);
    has_moved_any_ = has_moved_any_ || error.empty();
    if (!error.empty()) problem_ = fmt::format("{} cannot give a part to {}: {}", source, target, error);
    leadership_.wake();
  });
  const Json request{{"job", order().submission.id},
                     {"attempt", order().token},
                     {"checkpoint", cut()},
                     {"part", part},
                     {"address", address_of(target)}};
  in_background([caller = leadership_.machine.caller, address = address_of(source), request, conclude] {
    try {
      caller.call(address, "give_part", request);
      conclude(std::string());
    } catch (const std::exception& error) {
      conclude(std::string(error.what()));
    }
  });
}

std::multiset<std::string> PartMover::failure_domains_of(const Part& part) const {
  std::multiset<std::string> domains;
  for (const std::string& name : part.holders) {
    if (const auto target = targets_.find(name); target != targets_.end()) domains.insert(target->second);
  }
  return domains;
}

bool PartMover::is_placed(const Part& part) const {
  const std::multiset<std::string> domains = failure_domains_of(part);
  return domains.size() >= std::min(charge_.copies, targets_.size()) &&
         (!wants_two_domains_ || *domains.begin() != *domains.rbegin());
}

bool PartMover::is_complete() const {
  return std::ranges::all_of(parts_, [this](const Part& part) { return is_placed(part); });
}

bool PartMover::has_found_all() const {
  return std::ranges::none_of(parts_, [](const Part& part) { return part.holders.empty(); });
}

Shelter PartMover::findings(const Shelter& before) const {
  Shelter found{.version = version_, .read_at = charge_.rereads ? began_ : before.read_at};
  for (const Part& part : parts_) found.memory_bytes += part.memory_bytes;
  std::ranges::transform(parts_, std::back_inserter(found.holders), &Part::holders);
  for (std::size_t position = 0; position < order().machines.size(); ++position)
    found.boots[order().machines[position]] = order().boots[position];
  return found;
}

Names PartMover::needed(std::size_t copies) const {
  const bool is_short = targets_.size() < copies;
  std::set<std::string> wanted;
  for (const Part& part : parts_) {
    std::ranges::copy_if(part.holders, std::inserter(wanted, wanted.end()), [&](const std::string& name) {
      return targets_.contains(name) || is_short || !is_placed(part);
    });
  }
  const bool complete = !is_short && is_complete();
  if (!complete) wanted.insert(withholding_.begin(), withholding_.end());
  Names names;
  for (const std::string& name : charge_.sources) {
    if (wanted.erase(name) > 0 || (!complete && !heard_.contains(name))) names.push_back(name);
  }
  names.insert(names.end(), wanted.begin(), wanted.end());
  return names;
}

}  // namespace troth::keeper
