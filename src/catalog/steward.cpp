#include "catalog/steward.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "catalog/fork.hpp"
#include "catalog/split.hpp"

namespace troth::catalog {
namespace {

constexpr Duration healing_interval = 200ms;
constexpr Duration checkup_interval = 1400ms;  // while all is well, since each read costs every member CPU
constexpr Duration founding_limit = 3s;        // for every holder of a new era to take its seat
constexpr Duration inactivity_limit = 10s;  // after which an etcd whose machines all answer is founded anew
constexpr Duration override_limit = 60s;
constexpr Duration examination_limit = 5s;
constexpr Duration min_handover_pause = 50ms;
constexpr Duration max_handover_pause = 3s;

// How long a lone machine listens, after a restart, for a holder that says its disk is old.
constexpr Duration listening_time = 500ms;
constexpr Duration long_listening_time = 5s;

std::string names_of(const std::vector<Holder>& holders) {
  std::vector<std::string> names;
  std::ranges::transform(holders, std::back_inserter(names), &Holder::machine);
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

Steward::Steward(const Options& options, Network& network, Peers& peers, Replica& replica)
    : options_(options),
      network_(network),
      peers_(peers),
      replica_(replica),
      may_create_(options.start == Start::create && !replica.has_file()) {}

void Steward::step() {
  // In this order, so that the healer is never given a seat whose etcd has not been started.
  const Layout layout = peers_.layout();
  if (!replica_.check_seat()) return;
  if (std::exchange(token_, layout.token) != layout.token) era_seen_ = era_active_ = now();
  withdraw_if_heard(layout);
  heal(layout);
  if (const std::uint64_t era = era_to_end_; era > cleared_era_) {
    if (peers_.aloof() && replica_.has_file())  // or it would never hear the holders serve
      (void)peers_.ask(layout.holders, "greet", nullptr, now() + Peers::holder_silence);
    if (replica_.clear_up_to(era)) cleared_era_ = era;
  }
  if (now() < next_handover_) return;
  consider_conceding(layout);
  if (layout.era == 0) {
    consider_creating();
  } else {
    consider_handover(peers_.layout());
  }
}

void Steward::heal(const Layout& layout) {
  const Holder* const own = layout.find(options_.machine);
  if (!layout.etcd || own == nullptr || !own->voter || own->seat != replica_.view().seat) {
    healer_.reset();
    return;
  }
  if (!healer_ || healer_->seat() != own->seat) {
    healer_.emplace(layout, *own, options_, network_, peers_, replica_);
  } else if (now() < last_healing_ + (healer_->all_well(layout) ? checkup_interval : healing_interval)) {
    return;
  }
  last_healing_ = now();
  if (healer_->step()) last_healing_ = {};
}

// The newer side keeps its seats, since it goes on as soon as the older concedes or stops.
void Steward::consider_conceding(const Layout& layout) {
  const std::optional<Layout> fork = peers_.opposed();
  if (!fork || weighed_ == layout.token + fork->token || parting_of(*fork, layout) == nullptr ||
      (layout.newer_than(*fork) && !replica_.view().seat.empty()))
    return;
  next_handover_ = now() + max_handover_pause;  // in case the copy cannot be read
  replica_.weigh_against(*fork);
  next_handover_ = now();
  weighed_ = layout.token + fork->token;
  peers_.adopt(*fork);  // or one that has conceded would find nobody to dispute with, and pass the fork
  peers_.hurry();
}

void Steward::consider_creating() {
  if (!may_create_ || !options_.may_create()) return;
  const View own = replica_.view();
  const std::vector<View> others = peers_.outsiders({});
  if (others.size() + 1 < std::min<std::size_t>(options_.expected_machines, max_etcd_members)) return;
  run({.staying = {own.offer}, .newcomers = choose_newcomers({own}, others), .optional = true});

  // A crowd searches slowly, and would take seconds to find the new holders by itself.
  std::vector<Holder> waiting;
  std::ranges::transform(peers_.outsiders(peers_.layout()), std::back_inserter(waiting), &View::offer);
  peers_.tell(waiting, "greet", nullptr);
}

Steward::Census Steward::count(const Layout& layout, const std::set<std::string>& lost) const {
  const bool holding = layout.find(options_.machine) != nullptr;
  Census census;
  for (const Holder& holder : layout.voters()) {
    std::optional<View> view =
        peers_.view_of(holder.machine, holding ? Peers::holder_silence : Peers::other_silence);
    if (!view && lost.contains(holder.machine)) {
      census.written_off.push_back(holder.machine);
      continue;
    }
    census.staying.push_back(holder);
    if (!view) {
      census.silent.push_back(holder.machine);
      continue;
    }
    if (view->offer.seat == holder.seat) ++census.pending;
    if (view->seat == holder.seat) {
      ++census.seated;
      census.active = census.active || view->working || view->starting;
    }
    census.views.push_back(std::move(*view));
  }
  return census;
}

void Steward::expect(Renewal renewal) {
  const std::scoped_lock lock(mutex_);
  renewal_ = std::move(renewal);
}

bool Steward::announce_renewal(const Layout& layout, const std::map<std::string, std::string>& processes) {
  Renewal renewal{layout};
  for (const Holder& voter : layout.voters()) renewal.processes[voter.machine] = processes.at(voter.machine);
  return std::ranges::all_of(
      peers_.ask(layout.voters(), "expect_renewal", renewal, now() + Peers::holder_silence),
      [](const Answer& answer) { return answer.value.has_value(); });
}

bool Steward::saw_renewal(const Layout& layout, const std::vector<Holder>& voters) const {
  const auto processes = peers_.processes();
  const std::scoped_lock lock(mutex_);
  const Layout& renewed = renewal_.layout;
  const bool is_renewed = layout.token == renewed.token && layout.holders == renewed.holders;
  const bool is_half_founded =
      layout.revision == 0 && !layout.origins.empty() && layout.origins.back().token == renewed.token &&
      std::ranges::equal(layout.holders, renewed.holders, {}, &Holder::machine, &Holder::machine);
  return (is_renewed || is_half_founded) && std::ranges::all_of(voters, [&](const Holder& each) {
           return processes.at(each.machine) == renewal_.processes.at(each.machine);
         });
}

// The rest were a working quorum, and no disk of theirs can have been swapped, so they have every write.
Steward::Census Steward::count_for_handover(const Layout& layout, const std::set<std::string>& lost) const {
  Census all = count(layout, lost);
  if (!lost.empty() || all.silent.size() != 1 || all.seated >= layout.quorum()) return all;
  Census rest = count(layout, {all.silent.front()});
  rest.excused = rest.written_off.size();
  return rest.staying.size() >= layout.quorum() && saw_renewal(layout, rest.staying) ? rest : all;
}

bool Steward::broken(const Layout& layout, const Census& census, const Rivalry& rivalry) const {
  const std::size_t expected =
      census.seated + (now() - era_seen_ < founding_limit + peers_.allowance() ? census.pending : 0);
  return expected < layout.quorum() || rivalry.era >= layout.era ||
         (layout.etcd && now() - era_active_ > inactivity_limit + 2 * peers_.allowance());
}

void Steward::consider_handover(const Layout& layout) {
  const Waiver waiver = given_up();
  const Rivalry rivalry = peers_.rivalry();
  if (waiver.lost.empty() && rivalry.contested) return;
  Census census = count_for_handover(layout, waiver.lost);
  if (census.active || !census.silent.empty()) era_active_ = now();
  if (!census.silent.empty() || census.staying.empty() ||
      std::ranges::min(census.staying, {}, &Holder::machine).machine != options_.machine) {
    return;
  }
  const std::vector<View> others = peers_.outsiders({.holders = layout.voters()});
  std::vector<Holder> newcomers = choose_newcomers(census.views, others);
  std::string leaving;
  const auto full = std::ranges::count(census.views, true, &View::full);
  const bool for_room = full == 1 || std::ranges::none_of(census.views, &View::leaving);
  if (const auto goes = std::ranges::find(census.views, true, for_room ? &View::full : &View::leaving);
      !layout.etcd && census.views.size() == 2 && goes != census.views.end()) {
    newcomers = choose_newcomers({View()}, others);
    if (!newcomers.empty()) leaving = goes->offer.machine;
  }
  const bool growing =
      !layout.etcd && !newcomers.empty() && (census.seated == layout.holders.size() || !leaving.empty());
  const bool renewing =
      layout.etcd && layout.era <= era_to_end_ && census.seated == layout.holders.size() &&
      std::ranges::all_of(census.views, [](const View& view) { return view.has_etcd && !view.leaving; });
  const bool optional = growing || renewing;
  if (!optional && !broken(layout, census, rivalry)) return;

  if (layout.holders.size() == 1 && others.empty()) {
    const bool expects_company = options_.start == Start::join || options_.expected_machines > 1;
    // Only `troth forget` leaves one holder in a later era, and the company may be the machines forgotten.
    if (expects_company && layout.era == 1) return;
    if (now() - began_ >= (expects_company ? long_listening_time : listening_time)) replica_.resume_alone();
    return;
  }
  // Sealing ends an era, so be sure of the facts first.
  for (const Answer& answer : peers_.ask(census.staying, "greet", nullptr, now() + Peers::holder_silence)) {
    if (!answer.value) return;
  }
  const auto processes = peers_.processes();
  census = count_for_handover(layout, waiver.lost);
  if (peers_.layout().newer_than(layout) || (!optional && !broken(layout, census, rivalry))) return;
  if (waiver.lost.empty() && peers_.rivalry().contested) return;
  const bool overridden =
      std::ranges::any_of(waiver.lost, [&](const auto& name) { return layout.find(name); });
  Handover plan{.old = layout,
                .rival_era = rivalry.era,
                .staying = census.staying,
                .newcomers = newcomers,
                .optional = optional,
                .overridden = overridden,
                .excused = census.excused,
                .leaving = leaving,
                .lost = waiver.lost};
  const bool splits = options_.follow_splits && census.written_off.size() > census.staying.size();
  if (splits) plan.splits_from = options_.cluster();
  if (overridden && !waiver.forced) {
    plan.approve = [&](const Table& table, std::vector<std::string> objections) {
      if (splits) objections.push_back(describe_split(census.written_off));
      approve(table, waiver.lost, std::move(objections));
    };
  }
  if (census.excused > 0) {
    plan.approve = [&](const Table&, const std::vector<std::string>&) {
      if (!saw_renewal(layout, census.staying)) throw std::runtime_error("a holder has restarted");
    };
  }
  if (renewing && census.seated == layout.holders.size() && !announce_renewal(layout, processes)) return;
  run(plan);
}

void Steward::approve(const Table& table, const std::set<std::string>& lost,
                      std::vector<std::string> objections) {
  if (options_.objection)
    objections.insert(objections.begin(),
                      options_.objection(table.select("", true), {lost.begin(), lost.end()}));
  std::erase(objections, "");
  if (objections.empty()) return;
  const std::string objection = fmt::format("{}", fmt::join(objections, ". Also, "));
  const std::scoped_lock lock(mutex_);
  if (lost == given_up_.lost && !given_up_.forced) objection_ = objection;
  throw std::runtime_error(objection);
}

bool Steward::confirm_etcd(const Handover& plan) {
  std::vector<Holder> members = plan.staying;
  std::ranges::copy(plan.newcomers, std::back_inserter(members));
  if (plan.newcomers.empty() || !plan.leaving.empty() || members.size() < min_etcd_members) return true;
  // Each answer brings its machine's view up to date, for the next plan.
  return std::ranges::none_of(
      peers_.ask(members, "examine", nullptr, now() + examination_limit),
      [](const Answer& answer) { return answer.value && !answer.value->get<bool>(); });
}

void Steward::run(Handover plan) {
  plan.digest = options_.digest;
  plan.tidy = options_.tidy;
  plan.note_lapse = options_.note_lapse;
  if (!confirm_etcd(plan)) return;
  // The pause grows while handovers keep coming, whether they fail or their eras do.
  if (now() - next_handover_ > max_handover_pause) handover_pause_ = {};
  handover_pause_ = std::clamp(2 * handover_pause_, min_handover_pause, max_handover_pause);
  try {
    const Layout next = hand_over(plan, peers_);
    replica_.note_trouble("");
    options_.log(
        fmt::format("the catalog is now in {} on {}", next.etcd ? "etcd" : "files", names_of(next.holders)));
  } catch (const std::exception& failure) {
    replica_.note_trouble(failure.what());
  }
  next_handover_ = now() + handover_pause_;
}

std::string Steward::give_up_on(const std::vector<std::string>& machines, bool force) {
  const Waiver before = given_up();
  std::set<std::string> all(machines.begin(), machines.end());
  // Commands that each name some of the lost machines add up. But one's --force is not for another's names.
  if (!all.empty() && (!force || before.forced)) all.insert(before.lost.begin(), before.lost.end());
  const Layout layout = peers_.layout();
  const std::scoped_lock lock(mutex_);
  const bool same = all == before.lost;
  if (force || !same) objection_.clear();
  // What was forced for some machines is not forced for more.
  given_up_ = {std::move(all), force || (same && before.forced)};
  given_up_in_ = layout;
  given_up_at_ = now();
  return objection_;
}

// An override is for the trouble at hand, and must not excuse a later one.
Steward::Waiver Steward::given_up() const {
  const Layout layout = peers_.layout();
  const std::scoped_lock lock(mutex_);
  return layout.holders == given_up_in_.holders && now() < given_up_at_ + override_limit ? given_up_
                                                                                         : Waiver{};
}

// A machine that serves from its seat after the operator gave up on it was not lost.
void Steward::withdraw_if_heard(const Layout& layout) {
  const std::scoped_lock lock(mutex_);
  const auto serves = [&](const Holder& holder) {
    if (!given_up_.lost.contains(holder.machine)) return false;
    const std::optional<View> view = peers_.view_of(holder.machine, now() - given_up_at_);
    return view && view->seat == holder.seat;
  };
  if (std::ranges::any_of(layout.holders, serves)) given_up_ = {};
}

std::string Steward::problem() const {
  const Layout layout = peers_.layout();
  if (layout.era == 0) {
    if (std::string trouble = replica_.view().trouble; !trouble.empty()) return trouble;
    if (may_create_) return "the catalog is waiting for the cluster's first machines";
    return fmt::format("{} is missing or damaged, and no machine with a copy has answered",
                       replica_.path().string());
  }
  if (const std::string disputant = peers_.disputant(); !disputant.empty()) {
    return fmt::format(
        "the catalog has two histories, since one went on from old disks, and {0} has writes that it lacks, "
        "which may include jobs; to set those aside, stop {0} and delete its catalog folder; to go on from "
        "them, stop the other side's holders and `troth forget` them on {0}",
        disputant);
  }
  const Census census = count(layout, given_up().lost);
  if (census.views.empty())
    return fmt::format("the catalog is waiting for {}, since no other machine has it",
                       names_of(layout.voters()));
  if (census.seated < layout.quorum() && !census.silent.empty()) {
    return fmt::format("the catalog is waiting for {0}; if lost for good, run `troth forget {1}`{2}",
                       fmt::join(census.silent, ", "), fmt::join(census.silent, " "),
                       2 * census.silent.size() > layout.voters().size() ? " with --force" : "");
  }
  for (const View& view : census.views) {
    if (!view.trouble.empty()) return view.offer.machine + ": " + view.trouble;
  }
  if (census.seated < layout.quorum())
    return "the catalog is being rebuilt, or is waiting to hear from another machine";
  const std::vector<View> others = peers_.outsiders(layout);
  const auto lacks_etcd = [](const View& view) { return !view.has_etcd; };
  if (layout.holders.size() == 2 && !others.empty() &&
      (std::ranges::any_of(census.views, lacks_etcd) || std::ranges::all_of(others, lacks_etcd))) {
    return fmt::format(
        "too few machines have etcd (not 3.5.0 to 3.5.2) and {} MiB free for it, so the cluster stalls if "
        "either of {} is lost",
        etcd_room_bytes >> 20, names_of(layout.holders));
  }
  return "";
}

}  // namespace troth::catalog
