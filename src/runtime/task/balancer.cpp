#include "runtime/task/balancer.hpp"

#include "runtime/job/cut.hpp"
#include "runtime/promise/names.hpp"
#include "runtime/task/shipping.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

constexpr microseconds look_interval{500};
constexpr std::size_t light_bytes = 2048;
constexpr std::uint32_t least_work_nanoseconds = 1000;
constexpr std::chrono::milliseconds doubt{100};
constexpr std::size_t largest_batch = 256;
constexpr std::size_t longest_search = 2048;
constexpr std::chrono::milliseconds team_interval{20};
// A message costs about as much CPU as this many bytes.
constexpr std::size_t message_bytes = 4096;

}  // namespace

Balancer::Balancer(Dataflow& flow, Messenger& messenger)
    : flow_(flow), domain_(flow.domain()), messenger_(messenger), load_reporter_(domain_, messenger) {
  const std::uint32_t domains = domain_.attempt.topology.domains();
  for (std::uint32_t step = 1; step < domains; step *= 2)
    lifelines_.push_back({(domain_.index + domains - step) % domains});
}

bool Balancer::is_idle() const {
  const Budget& budget = domain_.budget;
  return domain_.scheduler.idle_workers() != 0 && budget.held_tasks() == 0 && budget.used() < budget.tight();
}

// Nothing follows a placed task, so it alone pays for being sent, for asking for each input and for its
// result. A team within one machine sends no packets that these messages could share.
bool Balancer::pays_alone(Task& task, Duration work, Duration round_trip) const {
  const std::size_t messages = 2 * std::size_t{task.input_count} + 2;
  const Duration cost(domain_.peer_loads.nanoseconds_to_move(task.input_bytes() + messages * message_bytes));
  return work >= 2 * cost && (work >= round_trip || !is_confined(task));
}

// A task moves once it has waited as long as moving takes, and only if that costs less CPU than running it.
bool Balancer::worth_moving(Task& task, Duration round_trip) const {
  if (task.tied_to_node() || task.spec.kind == forward_kind || task.reserved_bytes != 0) return false;
  const std::size_t bytes = task.input_bytes();
  const std::uint64_t transfer = domain_.peer_loads.nanoseconds_to_move(bytes);
  const KindRecord& kind = domain_.kinds[task.spec.kind];
  const bool placed = task.spec.place.by != place::rule::anywhere;
  // A family follows its root unless it is placed.
  const std::uint32_t family =
      placed ? 0 : kind.family_nanoseconds[task.spec.depth].load(std::memory_order_relaxed);
  const std::uint32_t work = std::max(kind.nanoseconds.load(std::memory_order_relaxed), family);
  if (bytes > light_bytes && work != 0 && 2 * transfer > work) return false;
  Duration move = 2 * round_trip + microseconds(200) + Duration(transfer);
  if (placed) {
    if (work != 0 && !pays_alone(task, Duration(work), round_trip)) return false;
    // Its result has to come back, and its readers were placed near it.
    move = 4 * move + microseconds(2000);
  }
  // Sending this takes as long as running it. But brief kinds are seldom timed, so the estimate may be stale.
  if (work - 1 < least_work_nanoseconds && !kind.spawns.load(std::memory_order_relaxed)) move += doubt;
  const std::uint32_t waited = domain_.microseconds.load(std::memory_order_relaxed) - task.ready_at;
  return microseconds(waited) >= move;
}

bool Balancer::is_confined(const Task& task) const {
  return domain_.logical_machines.machines_in(task.spec.team) == 1;
}

// A task that was given a team within this machine, and has not begun to use it, can have another instead.
bool Balancer::takes_its_team(const Task& task) const {
  return (task.spec.flags & TaskSpec::routed) != 0 && task.spec.place.by == place::rule::anywhere &&
         is_confined(task);
}

// Nothing is cheaper to move for its work, since all that it spawns goes too.
void Balancer::visit_team_roots(const std::function<bool(Task&)>& take) {
  const Duration round_trip = messenger_.traffic().round_trip;
  for (WorkerState& thread : domain_.scheduler.worker_threads()) {
    thread.queue.shed(longest_search, [&](Task& task) {
      return takes_its_team(task) && worth_moving(task, round_trip) && take(task);
    });
  }
}

std::vector<Task*> Balancer::take_batch(std::uint32_t idle_workers, Duration round_trip) {
  // Enough to keep the thief busy until it could come back for more.
  std::int64_t wanted_nanoseconds = idle_workers * (4 * round_trip + microseconds(1000)).count();
  std::vector<Task*> taken;
  const std::span<WorkerState> threads = domain_.scheduler.worker_threads();
  for (std::size_t i = 0; i < threads.size(); ++i) {
    RunQueue& queue = threads[(first_victim_ + i) % threads.size()].queue;
    // The oldest task of a recursion is half of its work. A loop's tasks are all alike.
    std::size_t share = queue.size() > 64 ? queue.size() / 2 : 1 + queue.size() / 16;
    queue.shed(share + 8, [&](Task& task) {
      const bool enough =
          taken.size() >= largest_batch || (taken.size() >= idle_workers && wanted_nanoseconds <= 0);
      if (share == 0 || enough || takes_its_team(task) || !worth_moving(task, round_trip)) return false;
      --share;
      wanted_nanoseconds -= domain_.kinds[task.spec.kind].nanoseconds.load(std::memory_order_relaxed);
      taken.push_back(&task);
      return true;
    });
  }
  ++first_victim_;
  return taken;
}

void Balancer::give(Peer thief, Offer what, std::uint32_t idle_workers) {
  std::vector<Task*> taken;
  if (what == Offer::batch) {
    taken = take_batch(idle_workers, messenger_.traffic().round_trip);
  } else {
    visit_team_roots([&](Task& root) {
      if (!taken.empty()) return false;
      taken.push_back(&root);
      return true;
    });
  }

  // To a checkpoint, a stolen task ends here and is spawned anew.
  const Epoch epoch = domain_.cut.epoch.load(std::memory_order_relaxed);
  for (Task* const task : taken) {
    save_if_overtaken(flow_, *task, epoch);
    task->result->task_epoch.store(0, std::memory_order_relaxed);
    task->result->producer = nullptr;
    flow_.thread().unfinished.add(-1);
    if (what == Offer::team) task->spec.team = domain_.logical_machines.team_of(thief);
    send_task(flow_, *task, thief, epoch);
  }
  stolen_ += taken.size();
}

void Balancer::accept(Lifeline& lifeline, Offer what) {
  lifeline.state = Lifeline::unaware;
  ByteWriter& out = messenger_.begin(Topic::steal);
  out.put(what);
  out.put(domain_.scheduler.idle_workers());
  messenger_.send_control(lifeline.peer);
}

void Balancer::on_stealing(Message& message) {
  if (message.topic == Topic::standing) return load_reporter_.read_standing(message);
  if (message.topic == Topic::hungry) return hungry_.push_back(message.from);
  const auto what = message.in.get<Offer>();
  if (message.topic == Topic::steal) return give(message.from, what, message.in.get<std::uint32_t>());
  const auto lifeline = std::ranges::find(lifelines_, message.from, &Lifeline::peer);
  if (lifeline == lifelines_.end()) throw Malformed("an offer of tasks came unasked");
  lifeline->state = what == Offer::team ? Lifeline::offers_team : Lifeline::unaware;
  if (what == Offer::batch && is_idle()) accept(*lifeline, what);
}

bool Balancer::wants_team() const {
  const Scheduler& scheduler = domain_.scheduler;
  return is_idle() && 2 * scheduler.idle_workers() > scheduler.workers() &&
         std::ranges::count(lifelines_, Lifeline::offers_team, &Lifeline::state) != 0;
}

Instant Balancer::next_deadline() const { return wants_team() ? next_team_theft_ : Instant::max(); }

void Balancer::offer(Offer what, std::size_t count) {
  for (; count > 0 && !hungry_.empty(); --count) {
    messenger_.begin(Topic::surplus).put(what);
    messenger_.send_control(hungry_.front());
    hungry_.erase(hungry_.begin());
  }
}

void Balancer::make_offers(Instant now) {
  const Duration round_trip = messenger_.traffic().round_trip;
  std::size_t movable = 0;
  bool any_confined = false;
  for (WorkerState& thread : domain_.scheduler.worker_threads()) {
    if (movable >= hungry_.size()) break;
    if (thread.queue.top() == no_priority) continue;
    thread.queue.shed(8, [&](Task& task) {
      any_confined = any_confined || is_confined(task);
      movable += !takes_its_team(task) && worth_moving(task, round_trip) ? 1 : 0;
      return false;
    });
  }
  if (any_confined && now >= next_team_search_) {
    std::size_t roots = 0;
    visit_team_roots([&](Task& /*root*/) {
      ++roots;
      return false;
    });
    if (roots == 0) next_team_search_ = now + team_interval;
    offer(Offer::team, roots);
  }
  offer(Offer::batch, movable);
}

void Balancer::tend(Instant now) {
  if (domain_.alone()) return;
  load_reporter_.tend(now);
  if (now >= next_team_theft_ && wants_team()) {
    next_team_theft_ = now + 2 * messenger_.traffic().round_trip + look_interval;
    accept(*std::ranges::find(lifelines_, Lifeline::offers_team, &Lifeline::state), Offer::team);
  }
  if (is_idle()) {
    for (Lifeline& lifeline : lifelines_) {
      if (lifeline.state != Lifeline::unaware) continue;
      lifeline.state = Lifeline::registered;
      messenger_.begin(Topic::hungry);
      messenger_.send(lifeline.peer, {.priority = rma::control_priority, .patience = look_interval});
    }
  }
  if (hungry_.empty() || now < next_look_) return;
  next_look_ = now + look_interval;
  if (domain_.scheduler.idle_workers() == 0) make_offers(now);
}

}  // namespace troth::runtime
