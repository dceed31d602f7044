#include "runtime/place/balancer.hpp"

#include "runtime/promise/shipping.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

constexpr microseconds look_interval{500};
// For each task that a look saw and left. So looks that find nothing take a few hundredths of one core.
constexpr microseconds rest_for_each_task{2};
constexpr std::chrono::milliseconds call_interval{20};
constexpr std::int32_t most_splits = 64;
constexpr int trips_of_a_loan = 16;

// Scheduler::idle_workers() will not do. It counts one that is on its way to another's queue.
bool lacks_tasks(const Scheduler& scheduler) {
  return scheduler.sleepers() != 0 || (scheduler.anyone_searching() && scheduler.top() == no_priority);
}

}  // namespace

Balancer::Balancer(Dataflow& flow, Messenger& messenger, Exchange& exchange, LetGo let_go,
                   const StealRules& rules)
    : flow_(flow),
      domain_(flow.domain()),
      messenger_(messenger),
      exchange_(exchange),
      let_go_(let_go),
      rules_(rules),
      load_reporter_(domain_, messenger, rules.memory) {
  const std::uint32_t domains = domain_.attempt.topology.domains();
  for (std::uint32_t step = 1; step < domains; step *= 2) {
    lifelines_.push_back({(domain_.index + domains - step) % domains});
    thieves_.push_back({(domain_.index + step) % domains});
  }
}

bool Balancer::has_room() const {
  // A machine that was left out for holding chains up would do the same to what it stole.
  if (domain_.peer_loads.share(domain_.index).is_dropped()) return false;
  // It would go on taking tasks that wait for the same value, and leave their spawner with none.
  if (exchange_.pulls().any()) return false;
  return domain_.budget.held_tasks() == 0 && domain_.budget.used() < domain_.budget.tight();
}

Hunger Balancer::hunger() const {
  const Scheduler& scheduler = domain_.scheduler;
  if (lacks_tasks(scheduler)) return Hunger::idle;
  return static_cast<double>(scheduler.ready_tasks()) < rules_.low_water * scheduler.workers() ? Hunger::soon
                                                                                               : Hunger::late;
}

bool Balancer::wants(const Offer& offer) const {
  const Hunger own = hunger();
  if (own > offer.hunger || !has_room()) return false;
  return own != Hunger::late || offer.priority < domain_.scheduler.top();
}

// A team is much work, so only a domain with little else takes one.
const Balancer::Lifeline* Balancer::best_offer() const {
  const Lifeline* best = nullptr;
  for (const Lifeline& lifeline : lifelines_) {
    if (!lifeline.offer || !wants(*lifeline.offer)) continue;
    if (lifeline.offer->is_team == 0) {
      best = best != nullptr ? best : &lifeline;
    } else if (2 * domain_.scheduler.idle_workers() > domain_.scheduler.workers()) {
      return &lifeline;
    }
  }
  return best;
}

// Its figures are left out unless they matter, since each change is a message to every lifeline.
Wish Balancer::own_wish(Instant now) const {
  const std::uint32_t here = domain_.kinds[last_theft_.kind].nanoseconds.load(relaxed);
  const bool is_slow = here / 2 > last_theft_.nanoseconds && now < stole_at_ + rules_.memory * Duration(here);
  const Hunger own = hunger();
  return {own, is_slow ? here : 0, is_slow ? last_theft_.kind : 0, load_reporter_.own_link(),
          own == Hunger::late ? domain_.scheduler.top() : no_priority};
}

void Balancer::tell(Lifeline& lifeline, const Wish& wish) {
  // A lesser hunger can wait until an offer has been declined.
  if (lifeline.told == wish ||
      (lifeline.told && lifeline.told->hunger < wish.hunger && wish.hunger == Hunger::soon))
    return;
  lifeline.told = wish;
  messenger_.begin(Topic::hungry).put(wish);
  messenger_.send(lifeline.peer, {.priority = rma::control_priority, .patience = look_interval});
}

void Balancer::claim(Peer victim, const Offer& offer, Instant now) {
  // By then the tasks have come, and this domain knows whether it needs more.
  next_theft_ = now + (1 + offer.is_team) * (messenger_.traffic().round_trip + look_interval / 2);
  ByteWriter& out = messenger_.begin(Topic::steal);
  out.put(own_wish(now));
  // Half, since it may ask another victim before these tasks have come.
  const Budget& budget = domain_.budget;
  out.put(std::uint64_t{(budget.tight() - std::min(budget.tight(), budget.firm())) / 2});
  offer.is_written != 0 ? claim_offer(flow_, victim, out.bytes(), offer.has_more != 0)
                        : messenger_.send_control(victim);
  last_theft_ = offer;
  stole_at_ = now;
}

void Balancer::steal(Instant now) {
  if (rules_.plain) {
    const std::uint32_t domains = domain_.attempt.topology.domains();
    if (wants({}) && now >= next_theft_)
      claim((domain_.index + 1 + flow_.outlet().random() % (domains - 1)) % domains, {}, now);
    return;
  }
  if (const Lifeline* const best = now >= next_theft_ ? best_offer() : nullptr) {
    const Lifeline taken = std::exchange(lifelines_[best - lifelines_.data()], {best->peer});
    claim(taken.peer, taken.offer.value_or(Offer{}), now);
  }
  // Only a look at every queue shows a hunger that is to come.
  if ((now < next_look_ && !lacks_tasks(domain_.scheduler)) || !wants({.hunger = Hunger::soon})) return;
  const Wish wish = own_wish(now);
  for (Lifeline& lifeline : lifelines_) {
    if (!lifeline.offer) tell(lifeline, wish);
  }
}

Instant Balancer::next_deadline() const {
  const bool asks = rules_.plain ? !domain_.alone() && wants({}) : best_offer() != nullptr;
  return asks ? next_theft_ : Instant::max();
}

std::size_t Balancer::count_thieves(Instant now) const {
  return std::ranges::count_if(
      thieves_, [&](const Thief& thief) { return thief.is_hungry || now < thief.expected_until; });
}

// To a checkpoint, a stolen task ends here and is spawned anew, in the epoch that this returns.
Epoch Balancer::let_go(std::span<Task* const> tasks) {
  const Epoch epoch = domain_.cut.epoch.load();
  const Instant until = domain_.clock.now() + trips_of_a_loan * messenger_.traffic().round_trip;
  for (Task* const task : tasks) {
    let_go_(flow_, *task, epoch);
    for (const Waiter& input : task->waiters().first(std::min(task->input_count, most_lent_inputs)))
      exchange_.relays().lend(flow_, *input.cell, until);
  }
  return epoch;
}

// The thief may never come, so this writes only what is cheap to take back.
bool Balancer::offer_to(Thief& thief, Instant now) {
  Offer offer{.hunger = thief.wish.hunger};
  std::size_t count = 0;
  const std::vector<Task*> tasks =
      policy_.take_share(thief.peer, thief.wish, count_thieves(now), [&](Task& task) {
        offer.kind = task.spec.kind;
        offer.is_team = policy_.is_team_root(task) && count == 0 && offer.has_more == 0 ? 1 : 0;
        const bool fits =
            count < Offers::most_tasks && bulk_bytes(*task.arguments) == 0 && !policy_.is_team_root(task);
        fits ? ++count : offer.has_more = 1;
        return fits;
      });
  if (tasks.empty() && offer.has_more == 0) return false;

  const Duration round_trip = messenger_.traffic().round_trip;
  offer.priority = thief.wish.before - 1;
  offer.nanoseconds = domain_.kinds[offer.kind].nanoseconds.load(relaxed);
  offer.is_written = tasks.empty() ? 0 : 1;
  if (!tasks.empty()) offers_.publish(thief.peer, tasks, let_go(tasks), now + 3 * round_trip + look_interval);
  thief.is_hungry = false;
  // One that is no longer idle does not answer.
  if (offer.has_more != 0) thief.expected_until = now + 2 * round_trip + look_interval;
  messenger_.begin(Topic::surplus).put(offer);
  messenger_.send_control(thief.peer);
  return true;
}

// The best thief goes first, so that a slow one gets only what the others leave. If it gets nothing, so would
// they.
void Balancer::make_offers(Instant now) {
  std::ranges::stable_sort(thieves_, {}, [&](const Thief& thief) {
    return std::pair(domain_.peer_loads.share(thief.peer).rests(), thief.wish);
  });
  for (Thief& thief : thieves_) {
    if (thief.is_hungry && !offer_to(thief, now) && thief.wish.hunger != Hunger::late) break;
  }
}

void Balancer::call_thieves() {
  bool has_surplus = false;
  policy_.take_share(thieves_.front().peer, {.hunger = Hunger::late}, 1,
                     [&](Task& /*task*/) { return !(has_surplus = true); });
  if (!has_surplus) return;
  for (const Thief& thief : thieves_) {
    messenger_.begin(Topic::surplus)
        .put(Offer{.priority = domain_.scheduler.top(), .hunger = Hunger::late, .is_call = 1});
    messenger_.send(thief.peer, {.priority = rma::control_priority, .patience = look_interval});
  }
}

void Balancer::give(Peer thief, const Wish& wish, std::uint64_t room_bytes) {
  const auto asker = std::ranges::find(thieves_, thief, &Thief::peer);
  if (asker != thieves_.end()) asker->expected_until = {};
  // Its next wish may have overtaken this.
  const bool is_counted = asker != thieves_.end() && asker->is_hungry;
  const std::size_t thieves = count_thieves(domain_.clock.now()) + (is_counted ? 0 : 1);
  const std::vector<Task*> tasks = policy_.take_share(thief, wish, thieves, [&](Task& task) {
    const std::size_t bytes = task.arguments->total_bytes + Budget::small_task_bytes;
    if (bytes > room_bytes) return false;
    room_bytes -= bytes;
    return true;
  });
  const Epoch epoch = let_go(tasks);
  for (Task* const task : tasks) {
    if (policy_.is_team_root(*task)) task->spec.team = domain_.logical_machines.team_of(thief);
    send_task(flow_, *task, thief, epoch);
  }
  stolen_ += tasks.size();
}

void Balancer::on_stealing(Message& message) {
  if (message.topic == Topic::standing) return load_reporter_.read_standing(message);
  if (message.topic == Topic::surplus) {
    const auto offer = message.in.get<Offer>();
    const auto lifeline = std::ranges::find(lifelines_, message.from, &Lifeline::peer);
    if (lifeline == lifelines_.end() || offer.kind >= domain_.kinds.size())
      throw Malformed("an offer of tasks came unasked");
    if (offer.is_call == 0) {
      *lifeline = {
          message.from, {}, offer.is_team != 0 || wants(offer) ? std::optional(offer) : std::nullopt};
    } else if (wants(offer) && !lifeline->offer) {
      tell(*lifeline, own_wish(domain_.clock.now()));
    }
    return;
  }
  const auto wish = message.in.get<Wish>();
  // A lone worker cannot time a function while it spawns a loop of them.
  if (wish.kind < domain_.kinds.size() && domain_.kinds[wish.kind].nanoseconds.load(relaxed) == 0)
    domain_.kinds[wish.kind].nanoseconds.store(wish.nanoseconds, relaxed);
  if (message.topic == Topic::steal) return give(message.from, wish, message.in.get<std::uint64_t>());
  const auto thief = std::ranges::find(thieves_, message.from, &Thief::peer);
  if (thief == thieves_.end()) throw Malformed("a domain is hungry that is no thief of this one");
  thief->wish = wish;
  thief->is_hungry = true;
  next_look_ = {};
  load_reporter_.note_link(message.from, wish.picoseconds_a_byte);
}

void Balancer::tend(Instant now, bool by_worker) {
  if (domain_.alone()) return;
  const Scheduler& scheduler = domain_.scheduler;
  const bool is_idle = scheduler.idle_workers() != 0;
  const bool is_awaited = rules_.plain || std::ranges::any_of(thieves_, [](const Thief& thief) {
                            return thief.is_hungry && thief.wish.hunger == Hunger::idle;
                          });
  load_reporter_.tend(now, is_awaited || lacks_tasks(scheduler));
  policy_.watch(now, messenger_.traffic());
  if (offers_.any()) offers_.take_back(is_idle ? Instant::max() : now);
  steal(now);
  if (now < next_look_) return;

  PeerLoads& loads = domain_.peer_loads;
  if (is_awaited && loads.splits.load(relaxed) != most_splits) loads.splits.store(most_splits, relaxed);
  if (by_worker && count_thieves(now) != 0 && scheduler.ready_tasks() <= 1) return;
  if (!is_idle) make_offers(now);
  if (!is_idle && now >= next_call_ && loads.has_priorities.load(relaxed)) {
    next_call_ = now + call_interval;
    call_thieves();
  }
  const auto effort = static_cast<std::int64_t>(policy_.take_effort());
  next_look_ = now + std::max(look_interval, offers_.any() ? microseconds(0) : effort * rest_for_each_task);
}

}  // namespace troth::runtime
