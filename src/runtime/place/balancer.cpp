#include "runtime/place/balancer.hpp"

#include "runtime/place/steal_policy.hpp"
#include "runtime/promise/shipping.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

constexpr microseconds look_interval{500};
constexpr std::chrono::milliseconds team_interval{20};
constexpr std::int32_t most_splits = 64;

}  // namespace

Balancer::Balancer(Dataflow& flow, Messenger& messenger, LetGo let_go)
    : flow_(flow),
      domain_(flow.domain()),
      messenger_(messenger),
      let_go_(let_go),
      load_reporter_(domain_, messenger) {
  const std::uint32_t domains = domain_.attempt.topology.domains();
  for (std::uint32_t step = 1; step < domains; step *= 2)
    lifelines_.push_back({(domain_.index + domains - step) % domains});
}

bool Balancer::is_idle() const {
  // A machine that was left out for holding chains up would do the same to what it stole.
  if (domain_.peer_loads.share(domain_.index).is_dropped()) return false;
  // It would go on taking tasks that wait for the same value, and leave their spawner with none.
  if (is_pulling_) return false;
  const Budget& budget = domain_.budget;
  return domain_.scheduler.idle_workers() != 0 && budget.held_tasks() == 0 && budget.used() < budget.tight();
}

// To a checkpoint, a stolen task ends here and is spawned anew, in the epoch that this returns.
Epoch Balancer::let_go(std::span<Task* const> tasks) {
  const Epoch epoch = domain_.cut.epoch.load();
  for (Task* const task : tasks) let_go_(flow_, *task, epoch);
  return epoch;
}

// The thief may never come, so this writes only what is cheap to take back.
Balancer::Written Balancer::write_offer(const Thief& thief, Instant now) {
  const Duration round_trip = messenger_.traffic().round_trip;
  std::size_t count = 0;
  bool whole = true;
  const std::vector<Task*> taken =
      StealPolicy(domain_, round_trip)
          .take_batch(thief.idle_workers, open_offers_ + hungry_.size(), first_victim_++, [&](Task& task) {
            const bool fits = count < Offers::most_tasks && bulk_bytes(*task.arguments) == 0;
            count += fits ? 1 : 0;
            whole = whole && fits;
            return fits;
          });
  if (taken.empty()) return Written::none;
  offers_.publish(thief.peer, taken, let_go(taken), now + 3 * round_trip + look_interval);
  return whole ? Written::all : Written::some;
}

void Balancer::give(Peer thief, Offer what, std::uint32_t idle_workers, std::uint64_t room_bytes) {
  StealPolicy policy(domain_, messenger_.traffic().round_trip);
  std::vector<Task*> taken;
  const auto fits = [&](Task& task) {
    const std::size_t bytes = task.arguments->total_bytes + Budget::small_task_bytes;
    if (bytes > room_bytes) return false;
    room_bytes -= bytes;
    return true;
  };
  if (what == Offer::batch) {
    open_offers_ = std::max<std::size_t>(open_offers_, 1);
    taken = policy.take_batch(idle_workers, open_offers_-- + hungry_.size(), first_victim_++, fits);
  } else if (Task* const root = policy.take_team_root(fits)) {
    taken.push_back(root);
  }

  const Epoch epoch = let_go(taken);
  for (Task* const task : taken) {
    if (what == Offer::team) task->spec.team = domain_.logical_machines.team_of(thief);
    send_task(flow_, *task, thief, epoch);
  }
  stolen_ += taken.size();
}

void Balancer::accept(Lifeline& lifeline) {
  const Offer what = lifeline.offer.value();
  const Written written = std::exchange(lifeline, {lifeline.peer}).written;
  ByteWriter& out = messenger_.begin(Topic::steal);
  out.put(what);
  out.put(domain_.scheduler.idle_workers());
  // Half, since it may ask another victim before these tasks have come.
  const Budget& budget = domain_.budget;
  out.put(std::uint64_t{(budget.tight() - std::min(budget.tight(), budget.firm())) / 2});
  if (written == Written::none) return messenger_.send_control(lifeline.peer);
  claim_offer(flow_, lifeline.peer, out.bytes(), written == Written::some);
}

void Balancer::on_stealing(Message& message) {
  if (message.topic == Topic::standing) return load_reporter_.read_standing(message);
  if (message.topic == Topic::hungry)
    return hungry_.push_back({message.from, message.in.get<std::uint32_t>()});
  const auto what = message.in.get<Offer>();
  if (message.topic == Topic::steal) {
    const auto idle_workers = message.in.get<std::uint32_t>();
    return give(message.from, what, idle_workers, message.in.get<std::uint64_t>());
  }
  const auto lifeline = std::ranges::find(lifelines_, message.from, &Lifeline::peer);
  if (lifeline == lifelines_.end()) throw Malformed("an offer of tasks came unasked");
  lifeline->offer = what;
  lifeline->written = message.in.get<Written>();
  if (what == Offer::batch && !is_idle()) *lifeline = {lifeline->peer};
}

// The number of a lifeline, or else their count. A team is much work, so only a domain with little else takes
// one.
std::size_t Balancer::best_offer() const {
  if (!is_idle()) return lifelines_.size();
  auto found = std::ranges::find(lifelines_, Offer::team, &Lifeline::offer);
  if (found == lifelines_.end() || 2 * domain_.scheduler.idle_workers() <= domain_.scheduler.workers())
    found = std::ranges::find(lifelines_, Offer::batch, &Lifeline::offer);
  return found - lifelines_.begin();
}

Instant Balancer::next_deadline() const {
  return best_offer() != lifelines_.size() ? next_theft_ : Instant::max();
}

void Balancer::offer(Offer what, std::size_t count, Instant now) {
  for (; count > 0 && !hungry_.empty(); --count) {
    const Written written = what == Offer::batch ? write_offer(hungry_.front(), now) : Written::none;
    if (what == Offer::batch && written != Written::all) ++open_offers_;
    ByteWriter& out = messenger_.begin(Topic::surplus);
    out.put(what);
    out.put(written);
    messenger_.send_control(hungry_.front().peer);
    hungry_.erase(hungry_.begin());
  }
}

void Balancer::make_offers(Instant now) {
  const StealPolicy policy(domain_, messenger_.traffic().round_trip);
  const StealPolicy::Surplus surplus = policy.surplus(hungry_.size());
  if (surplus.any_confined && now >= next_team_search_) {
    const std::size_t roots = policy.count_team_roots();
    if (roots == 0) next_team_search_ = now + team_interval;
    offer(Offer::team, roots, now);
  }
  if (surplus.tasks == 0) return;
  // A thief that is no longer idle does not answer.
  if (now >= offers_lapse_) open_offers_ = 0;
  offers_lapse_ = now + 2 * messenger_.traffic().round_trip;
  offer(Offer::batch, surplus.tasks, now);
}

void Balancer::tend(Instant now, bool by_worker, bool is_pulling) {
  if (domain_.alone()) return;
  is_pulling_ = is_pulling;
  load_reporter_.tend(now);
  if (offers_.any()) offers_.take_back(domain_.scheduler.idle_workers() != 0 ? Instant::max() : now);
  if (const std::size_t best = best_offer(); now >= next_theft_ && best != lifelines_.size()) {
    // By then the tasks have come, and this domain knows whether it needs more.
    const int trips = lifelines_[best].offer == Offer::team ? 2 : 1;
    next_theft_ = now + trips * (messenger_.traffic().round_trip + look_interval / 2);
    accept(lifelines_[best]);
  }
  if (is_idle()) {
    for (Lifeline& lifeline : lifelines_) {
      if (std::exchange(lifeline.registered, true)) continue;
      messenger_.begin(Topic::hungry).put(domain_.scheduler.idle_workers());
      messenger_.send(lifeline.peer, {.priority = rma::control_priority, .patience = look_interval});
    }
  }
  if (hungry_.empty() || now < next_look_) return;
  std::atomic<std::int32_t>& splits = domain_.peer_loads.splits;
  if (splits.load(relaxed) != most_splits) splits.store(most_splits, relaxed);
  if (by_worker && domain_.scheduler.ready_tasks() <= 1) return;
  next_look_ = now + look_interval;
  if (domain_.scheduler.idle_workers() == 0) make_offers(now);
}

}  // namespace troth::runtime
