// A job's machines: asking for them, giving them up, and having its checkpoint on the right ones.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <random>

#include "keeper/coordinator/attempts/job.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::uint32_t max_attempts = 65535;
constexpr std::size_t most_recorded_machines = 256;  // of a job that takes all
constexpr unsigned most_pauses_ended = 3;            // for results, while more may come
constexpr Duration shelter_retry = 2s;

std::string describe_obstacles(const Grant& grant, const Bid& bid) {
  if (grant.jobs.empty()) return "";
  const std::string jobs =
      fmt::format("{} {}", grant.jobs.size() == 1 ? "job" : "jobs", fmt::join(grant.jobs, ", "));
  if (grant.available >= bid.least) return fmt::format("waiting for {} to give way", jobs);
  if (grant.available == 0) return "queued behind " + jobs;
  return fmt::format("queued behind {}: it needs {} machines, and can have {}", jobs, bid.least,
                     grant.available);
}

}  // namespace

bool Job::wants_machines() const {
  return accepted_ && !current_ && !has_ended(record_.state) && !record_.held && now() >= not_before_ &&
         awaited_source() == nullptr;
}

bool Job::may_begin(const Fleet& fleet) {
  if (awaited_source() != nullptr) placement_.step_aside();
  if (!wants_machines() || resumes_finishing_) return false;
  if (inputs_->out_of_reach_for() > Placement::longest_idle_claim) placement_.step_aside();
  if (inputs_->out_of_reach() || (restarts_.has_had_false_start() && inputs_->busy())) return false;
  // Until there is a checkpoint, any kind of machine will do.
  if (placement_.count_refused() > 0 && record_.identity.empty() && placement_.candidates(fleet).empty())
    placement_.forget_refusals();
  if (placement_.count_refused() > 0 && placement_.refuses_all(fleet)) {
    end("failed", "the root's promise cannot be set: " + refusal_);
  } else if (record_.attempts == max_attempts) {
    end("failed", "the root's promise is still unset after 65,535 attempts");
  }
  return !has_ended(record_.state);
}

Bid Job::bid(const Fleet& fleet, const SharedNames& usual) {
  const Submission& submission = record_.submission;
  Bid bid{.job = submission.id,
          .priority = is_idle() ? INT32_MIN : submission.priority,
          .stance = Bid::Stance::rests,
          .gives_way = submission.checkpoints,
          .has_run = record_.attempts > 0,
          .since = record_.attempts > 0 ? waits_since_ : Instant::min(),
          .lent_since = is_idle() ? Instant::max() : callers_.lent_at};
  if (current_) {
    bid.stance = Bid::Stance::runs;
    bid.since = current_->began();
    if (!current_->is_audited()) bid.machines = current_->working();
    // The trunk's come first, since the last are the first to be taken.
    if (const Names all = crew_.exists() && !bid.machines.empty() ? own_machines() : Names(); !all.empty())
      bid.machines = choose_machines(bid.machines, all, all.size());
    bid.gives_way = bid.gives_way && (!current_->signal().finishing || current_->is_in_main());
    if (bid.gives_way && !current_->signal().finishing && !leave_of_all() && !is_idle())
      bid_for_growth(bid, fleet, usual);
    return bid;
  }
  review_crew();
  if (leave_of_all() && crew_.is_vacating()) {
    bid.stance = Bid::Stance::runs;
    bid.machines = crew_.machines();
    return bid;
  }
  if (may_begin(fleet)) {
    bid.stance = Bid::Stance::waits;
    placement_.ask(bid, fleet, usual, now());
  }
  if (!record_.held) placement_.claim(bid);
  if (crew_.count_staying() > 0) bid.machines = crew_.machines();
  bid.has_groups = crew_.count_staying() > 0 && record_.groups.running > 0;
  return bid;
}

std::size_t Job::least_worth_growing_to() const {
  return current_->least_worth_growing_to(seconds_between_losses(record_.history, unix_seconds()));
}

void Job::bid_for_growth(Bid& bid, const Fleet& fleet, const SharedNames& usual) const {
  bid.most = std::min<std::size_t>(fleet.size(),
                                   record_.submission.machines == 0 ? SIZE_MAX : record_.submission.machines);
  // A crew grows without a restart, so any one machine is worth having.
  const bool is_for_groups =
      crew_.exists() && (crew_.wants_narrow_trunk() || current_->tally().groups.out > 0);
  bid.least = std::max(bid.machines.size() + 1, is_for_groups ? 0 : least_worth_growing_to());
  if (bid.least <= bid.most) bid.acceptable = placement_.accepted_of(fleet, usual);
}

void Job::note_setback() {
  const Tally& tally = current_->tally();
  const double seconds = std::max(tally.longest_task_seconds, tally.groups.longest_task_seconds);
  if (seconds < 1) return;
  Setback& setback = record_.setback;
  setback = {setback.since > 0 ? setback.since : unix_seconds(), count_tasks(),
             std::max(setback.longest_task_seconds, seconds)};
}

void Job::follow(const Grant& grant, const Bid& bid, const Fleet& fleet) {
  waits_for_.clear();
  if (current_) {
    const bool was_asked = std::exchange(current_->demands().reallotment, std::nullopt).has_value();
    const bool yields = grant.action == Grant::Action::give_way;
    const std::string why = yields ? "it gives way to job " + grant.jobs.front()
                                   : "it has fewer machines than its --machines asks for";
    if (crew_.exists() && crew_follows(grant, why)) return;
    if (yields) note_setback();
    if (yields && is_idle()) callers_.lent_at = std::min(callers_.lent_at, now());
    if (yields || !current_->demands().short_because.empty()) {
      current_->demands().reallotment =
          demand_for(Leave::yield, yields ? why : current_->demands().short_because);
    } else if (grant.action == Grant::Action::grow) {
      current_->demands().reallotment = demand_to_grow();
    }
    if (current_->demands().reallotment && !was_asked) leadership_.wake();
  } else if (bid.stance == Bid::Stance::runs) {
    reclaimed_ = {grant.machines.begin(), grant.machines.end()};
  } else if (grant.action == Grant::Action::start) {
    const Names trunk = seat_trunk(grant.machines);
    Placement::Choice choice = placement_.choose(fleet, trunk, grant.machines.size() - trunk.size());
    seat_crew(grant.machines);
    begin_attempt(std::move(choice));
  } else if (grant.action == Grant::Action::wait) {
    Names reasons{placement_.describe_wait(fleet, *bid.acceptable), describe_obstacles(grant, bid)};
    std::erase(reasons, "");
    waiting_ = fmt::format("{}", fmt::join(reasons, "; "));
    waits_for_ = grant.jobs;
    placement_.step_aside();
  }
  waits_since_ = wants_machines() ? std::min(waits_since_, now()) : Instant::max();
}

std::string Job::set_held(bool held, bool is_unattended) {
  const std::string& id = record_.submission.id;
  if (has_ended(record_.state)) return fmt::format("job {} has ended", id);
  if (held && current_ && !record_.submission.checkpoints)
    return fmt::format("job {} runs with --no-checkpoints, so it would lose all its work", id);
  if (record_.held == held && record_.is_unattended == is_unattended) return "";
  record_.held = held;
  record_.is_unattended = is_unattended;
  if (held) stop_lingering();
  if (!current_) {
    waiting_.clear();
    waits_for_.clear();
    placement_.step_aside();
    // Its machines must hear of the hold, so whatever was moving its checkpoint begins again.
    if (held && std::exchange(mover_, nullptr)) sheltered_version_ = 0;
    if (held && record_.attempts > 0) publish(order_prefix, idle_order());
  }
  record_.setback = {};
  review_crew();
  save();
  return "";
}

std::optional<Demand> Job::demand() const {
  if ((current_->signal().finishing || current_->has_result()) && !current_->is_in_main())
    return std::nullopt;
  // Its groups go first, so that it has the results of those that end meanwhile.
  std::optional<Demand> departure = current_->demands().departure;
  if (departure && crew_.is_vacating()) departure->delay = departure->patience.value_or(0s) / 2;
  if (crew_.is_vacating(Leave::hold)) return departure;
  // A result that came during a pause would not outlast its machine and the root's, so that pause ends first.
  const bool may_lose = leave_of_all() || (departure && current_->pauses_ended() < most_pauses_ended);
  if (current_->tally().groups.withheld > 0 && may_lose && !(departure && departure->forced))
    return std::nullopt;
  const auto hold = record_.held ? std::optional(demand_for(Leave::hold, "it is held")) : std::nullopt;
  for (const std::optional<Demand>& each : {departure, current_->demands().reallotment, hold}) {
    if (each && each->forced) return each;
  }
  for (const std::optional<Demand>& each : {departure, current_->demands().reallotment, demand_of_crew()}) {
    if (each) return each;
  }
  // It began while no other machine could take its copies.
  const Names& machines = current_->order().machines;
  const auto is_another = [&](const std::string& name) { return name != machines.front(); };
  if (machines.size() > 1 || !record_.submission.checkpoints || !current_->is_running() ||
      current_->is_on_trial() || std::ranges::none_of(leadership_.roster.up(false), is_another))
    return std::nullopt;
  // If that machine is to work too, one restart does for both.
  return Demand{.reason = "another machine can now take copies of its checkpoints",
                .delay = 3s,
                .patience = FinalCut::longest_patience / 3,
                .forced = false,
                .awaits_tasks = true};
}

bool Job::can_move() const {
  return record_.submission.checkpoints && !placement_.needs_retiring(leadership_.roster.fleet());
}

bool Job::misses_machines() const {
  return record_.attempts > 0 && !has_ended(record_.state) &&
         (root_at_ || !placement_.has_enough(leadership_.roster.fleet()));
}

void Job::record_holders(const Names& machines) {
  const bool is_recorded = record_.submission.machines > 0 || machines.size() <= most_recorded_machines;
  record_.checkpointed_on = is_recorded ? machines : Names();
}

// Other machines that may have parts of the checkpoint give them first.
void Job::order_attempt() {
  const Order& order = current_->order();
  if (order.restore.attempt > 0 && !current_->is_on_trial() && !mover_) {
    const std::set<std::string> known(checkpointed_on_.begin(), checkpointed_on_.end());
    std::ranges::copy_if(order.machines, std::back_inserter(checkpointed_on_),
                         [&](const std::string& name) { return !known.contains(name); });
    const std::set<std::string> working(order.machines.begin(), order.machines.begin() + order.working);
    const std::set<std::string> leavers = leadership_.roster.leavers_with_stake(record_.submission.id);
    Names others;
    for (const auto& [name, entry] : leadership_.roster.entries()) {
      if (entry.state == "up" && !working.contains(name) &&
          (root_at_ || known.contains(name) || leavers.contains(name)))
        others.push_back(name);
    }
    if (!others.empty() && !restarts_.doubts_every_copy()) {
      mover_ = std::make_unique<PartMover>(
          leadership_, idle_order(),
          PartMover::Charge{others, current_->working(), 1, restarts_.spoilt_moves()});
      current_->note_asked(mover_->order().boots);
      return publish(order_prefix, mover_->order());
    }
  }
  mover_.reset();
  shelter_ = {};
  publish(order_prefix, order);
  current_->publish_signal();
}

bool Job::awaits_parts() {
  if (!mover_) return false;
  waiting_ = "bringing its checkpoint to its machines";
  if (!mover_->advance()) return true;
  PartMover::Charge charge = mover_->charge();
  if (!charge.is_for_young) current_->note_moved_parts(mover_->has_moved_any(), mover_->problem());
  current_->note_unreadable(charge.is_for_young,
                            mover_->unreadable(charge.is_for_young ? &Share::young : &Share::committed));
  if (std::exchange(charge.is_for_young, true) || record_.young.cut.attempt == 0) {
    order_attempt();
  } else {
    mover_ = std::make_unique<PartMover>(leadership_, idle_order(), std::move(charge));
    publish(order_prefix, mover_->order());
  }
  return true;
}

void Job::conclude_shelter() {
  shelter_ = mover_->findings(shelter_);
  const std::string problem = mover_->problem();
  if (!problem.empty())
    log_line(fmt::format("job {}: its checkpoint lacks a copy: {}", record_.submission.id, problem));
  note_readable_parts();
  if (!problem.empty() || unread_ != nullptr) {
    sheltered_version_ = 0;
    shelters_at_ = now() + shelter_retry;
  }
  // The record must name every machine that the account would keep, for the next coordinator's sake.
  const std::size_t copies = std::min<std::size_t>(leadership_.count_remaining(), 2);
  if (const Names needed = mover_->needed(copies); std::exchange(checkpointed_on_, needed) != needed) {
    record_holders(needed);
    save();
  }
}

// The checkpoint has its turn next, whichever cut that now is.
void Job::conclude_young_shelter() {
  sheltered_version_ = 0;
  if (!mover_->is_complete() || mover_->order().young != record_.young.cut) return;
  record_cut(record_, mover_->order().young, false);
  shelter_ = {};
  checkpointed_on_ = mover_->needed(2);
  record_holders(checkpointed_on_);
  save();
}

// A job that does not run keeps two copies of each part on machines that stay, whatever others come and go.
void Job::shelter_checkpoint() {
  const Roster& roster = leadership_.roster;
  if (mover_) {
    if (!mover_->advance()) return;
    has_tried_young_ = mover_->charge().is_for_young;
    has_tried_young_ ? conclude_young_shelter() : conclude_shelter();
    mover_.reset();
    return leadership_.wake();
  }
  const bool is_unread = now() > shelter_.read_at + shelter_reading_period;
  if (!accepted_ || record_.checkpoint.attempt == 0 ||
      (sheltered_version_ == roster.version() && !is_unread) || writes_ > 0 || now() < shelters_at_ ||
      std::ranges::count(checkpointed_on_, roster.any_suspect()) > 0)
    return;
  sheltered_version_ = roster.version();
  Names staying = roster.up(true);
  if (staying.empty()) return;
  // An attempt may stop while its last checkpoint is being recorded.
  std::ranges::copy_if(
      record_.checkpointed_on, std::back_inserter(checkpointed_on_),
      [this](const std::string& name) { return std::ranges::count(checkpointed_on_, name) == 0; });
  // One that is leaving may have been spared while too few that stay were up, or have parts by chance.
  std::set<std::string> spared = roster.leavers_with_stake(record_.submission.id);
  for (const Names& holders : shelter_.holders) {
    std::ranges::copy_if(holders, std::inserter(spared, spared.end()),
                         std::bind_front(&Roster::is_retiring, &roster));
  }
  Names sources = checkpointed_on_;
  for (const std::string& name : sources) spared.erase(name);
  sources.insert(sources.end(), spared.begin(), spared.end());
  // Those that replace a holder are others at each try, and for each job.
  std::ranges::shuffle(staying, std::minstd_rand(std::stoul(security::random_hex(4), nullptr, 16)));
  Names targets =
      choose_machines(checkpointed_on_, staying, std::max<std::size_t>(checkpointed_on_.size(), 2));
  const std::string& label = roster.find(targets.front())->report.member.failure_domain;
  const auto is_apart = [&](const std::string& name) {
    return roster.find(name)->report.member.failure_domain != label;
  };
  if (const auto apart = std::ranges::find_if(staying, is_apart);
      apart != staying.end() && std::ranges::none_of(targets, is_apart))
    targets.push_back(*apart);
  const bool rereads =
      is_unread || !std::ranges::all_of(checkpointed_on_, std::bind_front(&Roster::stays, &roster));
  // The young cut of a lone attempt may have hours of work, and becomes the checkpoint once it has its
  // copies.
  const bool is_for_young = record_.young.cut.attempt != 0 && record_.checkpoint_working == 1 &&
                            targets.size() > 1 && !has_tried_young_;
  mover_ = std::make_unique<PartMover>(leadership_, idle_order(),
                                       PartMover::Charge{sources, targets, 2, 0, rereads, is_for_young});
  publish(order_prefix, mover_->order());
}

}  // namespace troth::keeper
