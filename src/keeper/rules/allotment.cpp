#include "keeper/rules/allotment.hpp"

#include <algorithm>
#include <numeric>
#include <span>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t named_obstacles = 3;
constexpr Duration least_final_cut = 1s;
// A forecast of the time that is left is too rough to refuse a restart that is this short.
constexpr Duration cheap_restart = 5s;

class Allotter {
 public:
  Allotter(const Names& machines, const Names& labels, const std::vector<Bid>& bids)
      : names_(machines),
        labels_(labels),
        bids_(bids),
        seats_(machines.size()),
        open_(machines.size()),
        grants_(bids.size()) {
    std::iota(open_.begin(), open_.end(), 0);
    for (std::size_t index = 0; index < bids.size(); ++index) {
      const Bid& bid = bids[index];
      if (!runs(index) && !bid.claims) continue;
      for (std::size_t position = 0; position < bid.machines.size(); ++position) {
        Seat* const seat = seat_of(bid.machines[position]);
        if (seat != nullptr && (seat->holder == nobody || runs(index))) *seat = {index, position};
      }
    }
  }

  std::vector<Grant> run() {
    for (std::size_t index = 0; index < bids_.size(); ++index) {
      if (bids_[index].stance == Bid::Stance::waits) {
        place(index);
      } else {
        keep(index);
      }
    }
    return std::move(grants_);
  }

 private:
  static constexpr std::size_t nobody = SIZE_MAX;

  struct Seat {
    std::size_t holder = nobody;  // that runs there, or else claims it
    std::size_t position = 0;     // among that job's machines
    std::size_t taker = nobody;
  };

  // What taking a machine costs. From `claimed` on, it is taken only to reach the job's least.
  enum class Cost { own, idle, claimed_by_lower, run_by_lower, claimed, filled_in, too_much };

  [[nodiscard]] bool runs(std::size_t index) const {
    return index != nobody && bids_[index].stance == Bid::Stance::runs;
  }

  Seat* seat_of(const std::string& name) {
    const auto found = std::ranges::lower_bound(names_, name, NaturalOrder());
    return found != names_.end() && *found == name ? &seats_[static_cast<std::size_t>(found - names_.begin())]
                                                   : nullptr;
  }

  [[nodiscard]] Cost cost_of(const Seat& seat, std::size_t index) const {
    if (seat.holder == index) return Cost::own;
    if (seat.holder == nobody || (seat.holder < index && !runs(seat.holder))) return Cost::idle;
    const Bid& holder = bids_[seat.holder];
    const bool is_lower = holder.priority < bids_[index].priority ||
                          (seat.holder > index && holder.since >= bids_[index].lent_since);
    // It gives way once it runs again, or has to wait.
    if (!runs(seat.holder) && holder.has_groups) return Cost::too_much;
    if (!runs(seat.holder)) return is_lower ? Cost::claimed_by_lower : Cost::claimed;
    if (!holder.gives_way) return Cost::too_much;
    if (is_lower) return Cost::run_by_lower;
    return holder.since >= bids_[index].since ? Cost::filled_in : Cost::too_much;
  }

  // The seats that the job would take, even if they are too few. Others lose their last machines first.
  std::vector<std::size_t> pick(std::size_t index, Cost limit) {
    const Bid& bid = bids_[index];
    std::erase_if(open_, [this](std::size_t seat) { return seats_[seat].taker != nobody; });
    const std::set<std::string_view> familiar(bid.machines.begin(), bid.machines.end());
    std::vector<std::tuple<Cost, bool, bool, std::size_t, std::size_t, std::size_t>> offers;
    for (const std::size_t each : open_) {
      const Seat& seat = seats_[each];
      if (const Cost cost = cost_of(seat, index);
          cost < limit && std::ranges::binary_search(*bid.acceptable, names_[each], NaturalOrder()))
        offers.emplace_back(cost, !familiar.contains(names_[each]), false, ~seat.holder, ~seat.position,
                            each);
    }
    std::ranges::sort(offers);
    std::map<std::string_view, std::size_t> counts;
    for (auto& [cost, is_new, crowds_its_label, holder, position, seat] : offers)
      crowds_its_label = 2 * counts[labels_[seat]]++ >= bid.most;
    std::ranges::sort(offers);
    std::vector<std::size_t> picked;
    for (const auto& offer : offers) {
      if (picked.size() >= (std::get<Cost>(offer) < Cost::claimed ? bid.most : bid.least)) break;
      picked.push_back(std::get<5>(offer));
    }
    std::ranges::sort(picked);
    return picked;
  }

  void keep(std::size_t index) {
    const Bid& bid = bids_[index];
    Grant& grant = grants_[index];
    std::vector<Seat*> own;
    for (const std::string& name : bid.machines) {
      Seat* const seat = seat_of(name);
      if (seat == nullptr || seat->holder != index) continue;
      if (seat->taker == nobody) {
        own.push_back(seat);
      } else if (runs(index)) {
        grant.action = Grant::Action::give_way;
        grant.jobs = {bids_[seat->taker].job};
        grant.machines.push_back(name);
      }
    }
    if (bid.acceptable && grant.action == Grant::Action::none) {
      if (const std::vector<std::size_t> picked = pick(index, Cost::claimed); picked.size() >= bid.least) {
        grant.action = Grant::Action::grow;
        for (const std::size_t seat : picked) {
          own.push_back(&seats_[seat]);
          if (!runs(seats_[seat].holder)) grant.machines.push_back(names_[seat]);
        }
      }
    }
    for (Seat* const seat : own) seat->taker = index;
  }

  void place(std::size_t index) {
    const Bid& bid = bids_[index];
    Grant& grant = grants_[index];
    const std::vector<std::size_t> picked = pick(index, Cost::too_much);
    grant = {.action = Grant::Action::wait, .available = picked.size()};
    const bool is_new_and_behind = !bid.has_run && first_blocked_ != nobody;
    if (is_new_and_behind && (picked.size() < bid.least || !bid.gives_way)) {
      grant.jobs = {bids_[first_blocked_].job};
      grant.available = 0;
    } else if (picked.size() < bid.least) {
      if (bid.acceptable->size() >= bid.least) grant.jobs = obstacles(index);
      if (bid.keeps_place) first_blocked_ = std::min(first_blocked_, index);
    } else {
      for (const std::size_t each : picked) {
        seats_[each].taker = index;
        if (runs(seats_[each].holder)) name_once(grant.jobs, seats_[each].holder);
      }
      if (!grant.jobs.empty()) return;
      grant.action = Grant::Action::start;
      for (Seat& seat : bid.has_groups ? std::span(seats_) : std::span<Seat>()) {
        if (seat.holder == index) seat.taker = index;  // even if it is not picked, until its group has moved
      }
      for (const std::size_t each : picked) grant.machines.push_back(names_[each]);
    }
  }

  Names obstacles(std::size_t index) {
    Names jobs;
    for (const std::string& name : *bids_[index].acceptable) {
      const Seat& seat = *seat_of(name);
      if (seat.taker != nobody || cost_of(seat, index) == Cost::too_much)
        name_once(jobs, seat.taker != nobody ? seat.taker : seat.holder);
    }
    return jobs;
  }

  void name_once(Names& jobs, std::size_t index) const {
    if (jobs.size() < named_obstacles && std::ranges::count(jobs, bids_[index].job) == 0)
      jobs.push_back(bids_[index].job);
  }

  const Names& names_;
  const Names& labels_;
  const std::vector<Bid>& bids_;
  std::vector<Seat> seats_;
  std::vector<std::size_t> open_;  // every seat with no taker, and some that have one
  std::vector<Grant> grants_;
  std::size_t first_blocked_ = nobody;
};

}  // namespace

std::vector<Grant> allot(const Names& machines, const std::vector<Bid>& bids, Names labels) {
  labels.resize(machines.size());
  return Allotter(machines, labels, bids).run();
}

std::optional<std::size_t> least_to_grow_to(const Growth& growth) {
  // So restarts never take most of the time, however machines come and go.
  if (growth.running < growth.restart) return std::nullopt;
  // The final cut and the cold caches cost about as much again as the restart.
  Duration cost = 2 * growth.restart;
  Duration left = growth.left.value_or(growth.in_all);
  if (growth.between_losses) {
    // The next loss brings it every free machine for nothing.
    left = std::min(left, *growth.between_losses);
    cost += least_final_cut;
  } else if (growth.restart <= cheap_restart && (!growth.left || left > 2 * cost)) {
    return growth.machines + 1;
  }
  const Duration gainful = left - cost;
  if (gainful < 1ms) return std::nullopt;
  return static_cast<std::size_t>(static_cast<double>(growth.machines) * (1.0 * left / gainful)) + 1;
}

}  // namespace troth::keeper
