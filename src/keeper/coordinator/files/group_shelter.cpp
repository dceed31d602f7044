#include "keeper/coordinator/files/group_shelter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "control/side_work.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::seconds round_period{2};
constexpr std::size_t most_shelter_calls = 32;
constexpr std::size_t most_shelters_tried = 4;  // in vain, for one part in one round

// `work` returns what is then to be done with no other thread at it.
void for_each_at_once(std::size_t count, const std::function<Action(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  const Action take_turns = [&] {
    for (std::size_t index = next++; index < count; index = next++) {
      const Action conclude = work(index);
      const std::lock_guard lock(mutex);
      conclude();
    }
  };
  std::list<SideWork> helpers;
  for (std::size_t helper = 1; helper < std::min(count, most_shelter_calls); ++helper) {
    helpers.emplace_back([&] {
      run_logged(take_turns);
      return Json();
    });
  }
  take_turns();
}

}  // namespace

GroupShelter::GroupShelter(Leadership& leadership, const Job& job, bool is_inherited)
    : leadership_(leadership), job_(job), lifetime_(leadership.machine.loop), asks_crew_(is_inherited) {}

// It changes whenever what the machine has may have, or may count for less. It is "" unless that is up.
std::string GroupShelter::standing_of(const Sites& sites, const std::string& machine) {
  const auto site = sites.find(machine);
  if (site == sites.end()) return "";
  return fmt::format("{} {} {} {}", site->second.member.boot, site->second.stays, site->second.is_in_crew,
                     site->second.is_closed);
}

GroupShelter::Latest GroupShelter::latest_in(const Stocks& stocks) {
  Latest latest;
  for (const auto& [machine, stock] : stocks) {
    for (const GroupCopy& copy : stock.copies) {
      auto& copies = latest[copy.order.id];
      if (!copies.empty() && copies.front().second.checkpoint() < copy.checkpoint()) copies.clear();
      if (copies.empty() || copies.front().second.checkpoint() == copy.checkpoint())
        copies.emplace_back(machine, copy);
    }
  }
  return latest;
}

GroupShelter::Sites GroupShelter::survey(bool whole) const {
  const std::string& id = job_.record().submission.id;
  const Json* const named = leadership_.tree.find(board_key(crew_prefix, id));
  Crew crew = named == nullptr ? Crew() : named->get<Crew>();
  for (std::size_t position = 0;
       named == nullptr && job_.attempt() != nullptr && position < job_.attempt()->working; ++position)
    crew.boots[job_.attempt()->machines[position]] = "";
  Sites sites;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    const bool has_stake = std::ranges::binary_search(entry.report.stakes, id);
    if (entry.state == "up" && (whole || has_stake || stocks_.contains(name)))
      sites[name] = {entry.report.member, leadership_.roster.stays(name), crew.boots.contains(name),
                     has_stake, leadership_.roster.is_closed(name)};
  }
  return sites;
}

bool GroupShelter::is_idle() const {
  return !has_groups_ && leadership_.roster.leavers_with_stake(job_.record().submission.id).empty();
}

Names GroupShelter::unheard(const Sites& sites) const {
  Names names;
  for (const auto& [name, site] : sites) {
    const auto stock = stocks_.find(name);
    if (stock != stocks_.end() ? stock->second.standing != standing_of(sites, name)
                               : site.has_stake && (has_groups_ ? asks_crew_ || !site.is_in_crew
                                                                : !site.stays && !site.is_in_crew))
      names.push_back(name);
  }
  return names;
}

bool GroupShelter::has_news(const Sites& sites) const {
  return !unheard(sites).empty() || std::ranges::any_of(stocks_, [&](const auto& each) {
    return each.second.standing != standing_of(sites, each.first);
  });
}

void GroupShelter::advance() {
  const JobRecord& record = job_.record();
  const Roster& roster = leadership_.roster;
  has_groups_ = has_groups_ || record.groups.checkpoints > 0 ||
                leadership_.tree.find(board_key(crew_prefix, record.submission.id)) != nullptr;
  if (is_busy_ || is_idle()) return;
  const Sites sites = survey();
  std::erase_if(stocks_, [&](const auto& each) {
    return roster.find(each.first) == nullptr ||
           (each.second.copies.empty() && each.second.standing != standing_of(sites, each.first));
  });
  Names asked = unheard(sites);
  const bool has_copies =
      std::ranges::any_of(stocks_, [](const auto& each) { return !each.second.copies.empty(); });
  const bool is_unread = has_copies && now() > read_at_ + shelter_reading_period;
  const bool is_news = has_news(sites) || is_unread || (has_copies && is_doubted_);
  const bool may_change = has_copies && (job_.attempt() != nullptr || version_ != roster.version());
  if (problem_.empty() ? !is_news && (!may_change || now() < next_round_) : now() < next_round_) return;
  // The others' copies may be about to be the only ones.
  for (const auto& [name, stock] : stocks_) {
    if (is_news && !stock.copies.empty() && sites.contains(name) &&
        stock.standing == standing_of(sites, name))
      asked.push_back(name);
  }
  const Order* const attempt = job_.attempt();
  Round round{leadership_.machine.caller,
              record.submission.id,
              record.life,
              survey(true),
              stocks_,
              std::move(asked),
              attempt == nullptr ? "" : attempt->machines.front(),
              attempt == nullptr ? "" : attempt->token,
              is_unread};
  if (is_unread) read_at_ = now();
  is_doubted_ = false;
  is_busy_ = true;
  version_ = roster.version();
  const bool has_met_all = has_groups_ && roster.any_suspect().empty();
  const auto report =
      lifetime_.bind([this, has_met_all](const Stocks& stocks, const std::string& problem, bool is_last) {
        stocks_ = stocks;
        problem_ = problem;
        has_groups_ = has_groups_ || !latest_in(stocks).empty();
        asks_crew_ = asks_crew_ && !has_met_all;
        is_busy_ = !is_last;
        next_round_ = now() + round_period;
      });
  in_background([round = std::move(round), report]() mutable {
    const std::shared_ptr<void> ending(nullptr, [&](void*) { report(round.stocks, round.problem, true); });
    round.take_stock();
    round.drop_spent();
    report(round.stocks, round.problem, false);
    round.copy_parts();
  });
}

void GroupShelter::Round::take_stock() {
  const auto leaves = [this](const std::string& name) {
    return !sites.contains(name) || !sites.at(name).stays;
  };
  bool any_leaves = std::ranges::any_of(asked, leaves);
  for (auto& [name, stock] : stocks) {
    if (!sites.contains(name) && !std::exchange(stock.standing, "").empty()) any_leaves = true;
  }
  for_each_at_once(asked.size(), [&](std::size_t index) -> Action {
    const std::string& name = asked[index];
    try {
      const Json answer =
          caller.call(sites.at(name).member.address, "group_copies",
                      {{"job", job}, {"life", life}, {"reread", (rereads || any_leaves) && !leaves(name)}});
      return [this, name, stock = Stock{standing_of(sites, name), answer.at("copies")}] {
        stocks[name] = stock;
      };
    } catch (const std::exception& error) {
      return [this, text = fmt::format("{}: {}", name, error.what())] { problem = text; };
    }
  });
}

// The dispatcher is asked after the holders, so it knows of every checkpoint that they have shown.
void GroupShelter::Round::drop_spent() {
  if (!sites.contains(dispatcher) || latest_in(stocks).empty()) return;
  Json in_use;
  run_logged([&] {
    in_use =
        caller.call(sites.at(dispatcher).member.address, "groups_in_use", {{"job", job}, {"attempt", token}})
            .at("checkpoints");
  });
  if (in_use.is_null()) return;
  const auto wanted = in_use.get<std::set<Checkpoint>>();
  for (auto& [name, stock] : stocks) {
    std::erase_if(stock.copies, [&, is_up = sites.contains(name)](const GroupCopy& copy) {
      if (wanted.contains(copy.checkpoint())) return false;
      if (is_up && copy.store == shelter_store(job, copy.checkpoint()))
        run_logged([&] {
          caller.call(copy.address, "drop_shelter", {{"job", job}, {"checkpoint", copy.checkpoint()}});
        });
      return true;
    });
  }
}

void GroupShelter::Round::copy_parts() {
  const Latest latest = latest_in(stocks);
  std::vector<std::pair<const Latest::mapped_type*, std::uint32_t>> parts;
  for (const auto& [id, copies] : latest) {
    for (std::uint32_t part = 0; part < copies.front().second.checkpoint().parts; ++part)
      parts.emplace_back(&copies, part);
  }
  for_each_at_once(parts.size(), [&](std::size_t index) -> Action {
    std::string error;
    Latest::mapped_type made = copy_part(*parts[index].first, parts[index].second, error);
    return [this, made = std::move(made), error] {
      if (!error.empty()) problem = error;
      for (const auto& [name, copy] : made) {
        Stock& stock = stocks.try_emplace(name, Stock{standing_of(sites, name)}).first->second;
        const auto known = std::ranges::find(stock.copies, copy.store, &GroupCopy::store);
        known == stock.copies.end() || known->checkpoint() != copy.checkpoint()
            ? stock.copies.push_back(copy)
            : known->parts.insert(copy.parts.begin(), copy.parts.end());
      }
    };
  });
}

GroupShelter::Latest::mapped_type GroupShelter::Round::copy_part(const Latest::mapped_type& copies,
                                                                 std::uint32_t part,
                                                                 std::string& error) const {
  std::vector<GroupCopy> sources;
  std::set<std::string> holders;  // that stay
  std::set<std::string> labels;   // of those
  const auto count_in = [&](const Member& holder) {
    holders.insert(holder.name);
    labels.insert(holder.failure_domain);
  };
  for (const auto& [name, copy] : copies) {
    if (!sites.contains(name) || !copy.parts.contains(part)) continue;
    sources.push_back(copy);
    if (sites.at(name).stays) count_in(sites.at(name).member);
  }
  if (sources.empty() || labels.size() > 1) return {};
  const GroupOrder& order = sources.front().order;
  std::vector<const Member*> others;
  for (const auto& [name, site] : sites) {
    if (site.stays && !holders.contains(name)) others.push_back(&site.member);
  }
  Latest::mapped_type made;
  const auto rank = [&, salt = security::random_hex(4)](const Member* other) {
    return std::tuple(labels.contains(other->failure_domain),
                      std::ranges::count(order.holders, other->name) == 0,
                      std::hash<std::string>()(salt + other->name));
  };
  for (std::size_t failures = 0; !others.empty() && labels.size() < 2 && failures < most_shelters_tried;) {
    const Member& target = **std::ranges::min_element(others, {}, rank);
    if (holders.size() > 1 && labels.contains(target.failure_domain)) break;
    std::erase(others, &target);
    try {
      made.emplace_back(target.name,
                        caller.call(target.address, "shelter_part",
                                    {{"job", job}, {"life", life}, {"sources", sources}, {"part", part}}));
      count_in(target);
    } catch (const std::exception& refusal) {
      ++failures;
      error = fmt::format("{}: {}", target.name, refusal.what());
    }
  }
  if (holders.size() > 1) error.clear();
  return made;
}

void GroupShelter::list_needs(Account& account) {
  advance();
  if (is_idle()) return;
  const Sites sites = survey();
  Need need{.kind = Need::Kind::group_checkpoint,
            .owner = job_.record().submission.id,
            .holders = unheard(sites),
            .detail = problem_,
            .is_settled = true};
  need.is_being_checked = account.parting() == Parting::forget && has_news(sites);
  // Only the others can tell what a dead machine had.
  const bool are_dead = account.parting() == Parting::forget || account.parting() == Parting::drop;
  if (are_dead && !need.holders.empty())
    need.holders.assign(account.machines().begin(), account.machines().end());
  account.enter(need);
  for (const auto& [id, copies] : latest_in(stocks_)) {
    const GroupOrder& order = copies.front().second.order;
    for (std::uint32_t part = 0; part < order.signal.committed.parts; ++part) {
      need.checked.clear();
      need.holders.clear();
      // These went down before they could be asked.
      std::ranges::copy_if(order.holders, std::back_inserter(need.holders), [&](const std::string& name) {
        return !leadership_.roster.is_up(name) && !stocks_.contains(name);
      });
      for (const auto& [name, copy] : copies) {
        if (!copy.parts.contains(part)) continue;
        need.holders.push_back(name);
        if (stocks_.at(name).standing == standing_of(sites, name)) need.checked.push_back(name);
      }
      need.checked.erase(std::ranges::unique(need.checked).begin(), need.checked.end());
      account.enter(need);
    }
  }
}

std::optional<std::vector<GroupCopy>> GroupShelter::find_copies(const Checkpoint& checkpoint) {
  has_groups_ = true;
  advance();
  // A machine that cannot say what it has costs only the work of its groups.
  if (problem_.empty() && !unheard(survey()).empty()) return std::nullopt;
  std::vector<GroupCopy> found;
  for (const auto& [id, copies] : checkpoint.attempt == 0 ? latest_in(stocks_) : Latest())
    found.push_back(copies.front().second);
  for (const auto& [name, stock] : stocks_) {
    if (!leadership_.roster.is_up(name)) continue;
    std::ranges::copy_if(stock.copies, std::back_inserter(found),
                         [&](const GroupCopy& copy) { return copy.checkpoint() == checkpoint; });
  }
  return found;
}

}  // namespace troth::keeper
