#include "runtime/place/steal_policy.hpp"

#include <cmath>

#include "runtime/domain/names.hpp"
#include "runtime/place/move_cost.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;
using enum RunQueue::Verdict;

constexpr microseconds watch_interval{250};
// A domain that is not watched for longer was probably asleep.
constexpr microseconds longest_unwatched{2000};
// What the two housekeepers add to a move's trips.
constexpr microseconds handling_time{200};
// A message that shares no packet costs about as much as this.
constexpr std::size_t lone_message_bytes = 4096;
// Unless it has been found thin, a port is this many times as quick as one core.
constexpr int port_speedup = 4;
// A queue is locked while it is looked at. A look ends once this many tasks in a row have stayed.
constexpr std::size_t window = 16;
constexpr std::size_t largest_share = 4096;
// A link's rate is not known until it has carried this much.
constexpr std::uint64_t first_share_bytes = 256 << 10;
// A domain is in a burst if it is usually less busy than this, and has been fully so for fewer round trips
// than this. Then a link of a chain is stolen only to spare it many, since the later links would cross too.
constexpr float most_busy_in_bursts = 0.5;
constexpr int trips_of_burst = 20;
constexpr int trips_for_link = 10;
constexpr int trips_for_link_to_resting = 40;

bool is_placed(const Task& task) { return task.spec.place.by != place::rule::anywhere; }

// It waited for an input or holds a promise, so another probably waits for it.
bool is_link(const Task& task) {
  return !is_placed(task) &&
         (task.missing.load(relaxed) != 0 ||
          std::ranges::count(task.arguments->handles(), Role::promise, &Handle::role) != 0);
}

bool can_move(const Task& task) {
  return !task.tied_to_node() && task.spec.kind != forward_kind && task.spec.kind != receive_kind &&
         task.reserved_bytes == 0;
}

Duration times(double factor, Duration span) { return std::chrono::duration_cast<Duration>(factor * span); }

}  // namespace

// One thief's, while it is being chosen.
struct StealPolicy::Share {
  const Wish& wish;
  std::int64_t thief_workers;
  std::int64_t thieves;
  Duration transfer;    // until the port has sent these, and earlier shares
  Duration all_work{};  // in the queues at first
  Duration due{};       // from the queues that have been looked at
  Duration work{};
  std::uint64_t bytes = 0;
  std::vector<Task*> tasks{};
  std::size_t room = largest_share;  // for tasks in all
  Duration link_wait{};              // a link stays unless it would wait this long
};

void StealPolicy::watch(Instant now, const rma::Traffic& traffic) {
  if (now < watched_at_ + watch_interval) return;
  traffic_ = traffic;
  ready_ = domain_.scheduler.ready_tasks();
  const Duration elapsed = now - std::exchange(watched_at_, now);
  if (ready_ == 0 || domain_.scheduler.idle_workers() != 0) {
    // A recursion has many brief lulls. One that lasts for a trip may be a wait for what thieves have taken.
    busy_for_ = times(std::exp2(-1.0 * elapsed / (traffic.round_trip + handling_time)), busy_for_);
  } else {
    busy_for_ += std::min<Duration>(elapsed, longest_unwatched);
  }
  const std::int64_t finished = domain_.total(&WorkerState::finished);
  if (std::exchange(finished_, finished) != finished) finished_at_ = now;
}

bool StealPolicy::is_team_root(const Task& task) const {
  return (task.spec.flags & TaskSpec::routed) != 0 && !is_placed(task) && is_confined(task);
}

bool StealPolicy::is_confined(const Task& task) const {
  return domain_.logical_machines.machines_in(task.spec.team) == 1;
}

Duration StealPolicy::age_of(const Task& task) const {
  // In a traced job its stamp may be ahead of the coarse clock.
  const Duration age = microseconds(
      std::max(static_cast<std::int32_t>(domain_.microseconds.load(relaxed) - task.ready_at), 0));
  return is_placed(task) ? times(rules_.placed_age, age) : age;
}

Duration StealPolicy::work_of(const Task& task) const {
  const KindRecord& kind = domain_.kinds[task.spec.kind];
  const Duration own(std::max(kind.nanoseconds.load(relaxed), 1U));
  const Duration family(kind.family_nanoseconds[task.spec.depth].load(relaxed));
  // With no family to follow it, its wait says nothing of its work, unless no task ends.
  if (is_placed(task) || (family != Duration{} && !kind.spawns.load(relaxed)))
    return std::max(own, std::min(age_of(task), watched_at_ - finished_at_));
  const double workers = domain_.scheduler.workers();
  const double part = workers / std::max(workers, static_cast<double>(ready_));
  return std::max({own, family, times(rules_.trust_in_age * part, age_of(task))});
}

std::size_t StealPolicy::anywhere_in(const RunQueue& queue) {
  dice_ = child_name(dice_, 0);
  const std::size_t size = queue.size();
  return size <= window ? window : window + dice_ % (size - window) / window * window;
}

// The last to run are counted in full, since a recursion's are its largest. A sample stands for the rest.
Duration StealPolicy::work_in(RunQueue& queue, std::int64_t before) {
  const auto sum_from = [&](std::size_t skip) {
    Duration sum{};
    std::int64_t seen = 0;
    queue.shed(skip, [&](Task& task) {
      if (task.spec.priority < before) sum += work_of(task);
      return ++seen == window ? stop : stays;
    });
    effort_ += seen;
    return std::pair(sum, std::max<std::int64_t>(seen, 1));
  };
  const std::size_t size = queue.size();
  if (size <= window) return size == 0 ? Duration{} : sum_from(0).first;
  const auto [sample, seen] = sum_from(anywhere_in(queue));
  return sum_from(0).first + sample / seen * static_cast<std::int64_t>(size - window);
}

// The CPU that a move takes at each end.
Duration StealPolicy::cost_of(const Task& task, std::uint64_t bytes) const {
  const std::size_t messages = messages_for(task);
  if (!is_placed(task))
    return cpu_to_move(domain_, bytes) + static_cast<std::int64_t>(messages) * message_time;
  // Nothing follows it, so its messages go alone. From a team of one machine each wakes a quiet connection.
  return std::max(cpu_to_move(domain_, bytes + messages * lone_message_bytes),
                  is_confined(task) ? traffic_.round_trip / 2 : Duration{});
}

Duration StealPolicy::transfer_of(std::uint64_t bytes, const Wish& wish) const {
  return std::max(cpu_to_move(domain_, bytes), Duration(bytes * wish.picoseconds_a_byte / 1000));
}

bool StealPolicy::should_go(const Task& task, Duration work, std::uint64_t bytes, const Share& share) const {
  const Wish& wish = share.wish;
  if (task.spec.priority >= wish.before || work < times(rules_.least_gain, cost_of(task, bytes)) ||
      (wish.hunger != Hunger::idle && (is_placed(task) || is_team_root(task))))
    return false;
  if (age_of(task) + share.all_work / domain_.scheduler.workers() < share.link_wait && is_link(task))
    return false;
  const Duration trips = times(rules_.trips, traffic_.round_trip) + handling_time;
  const Duration transfer = transfer_of(bytes, wish);
  if (is_placed(task) && age_of(task) < trips + transfer) return false;

  // This domain will probably stay busy for so long, which hides the trips and the task's turn at the thief.
  // It is a guess, so it hides no bytes, and little of a thief's slowness.
  const Duration busy = wish.hunger == Hunger::late ? Duration{} : times(rules_.trust_in_load, busy_for_);
  const Duration wait = std::max(trips + share.work / share.thief_workers - busy, Duration{});
  const Duration slow_work = Duration(task.spec.kind == wish.kind ? wish.nanoseconds : 0) *
                             (std::ssize(share.tasks) / share.thief_workers + 1);
  const Duration there =
      wait + share.transfer + transfer + std::max(work, slow_work - times(1 / rules_.memory, busy));
  // The other thieves are taken to get as much.
  return there < (share.all_work - share.thieves * share.work) / domain_.scheduler.workers() + work;
}

RunQueue::Verdict StealPolicy::judge(Task& task, Share& share, const Admits& admits) const {
  if (!can_move(task)) return stays;
  const Duration work = work_of(task);
  // Its result keeps its home, and so comes back. But if it spawns, the forecast is of children's arguments.
  const KindRecord& kind = domain_.kinds[task.spec.kind];
  const std::uint64_t bytes = bytes_to_move(domain_, task, [](const Cell&) { return 0U; }) +
                              (kind.spawns.load(relaxed) ? 0 : kind.output_bytes.load(relaxed));
  if (!rules_.plain && !should_go(task, work, bytes, share)) return stays;
  // A team may be any amount of work, so it ends the share.
  if (is_team_root(task)) share.room = 0;
  if (!admits(task) || !pin_arguments(domain_, task)) return stays;
  share.work += work;
  share.bytes += bytes;
  share.transfer += transfer_of(bytes, share.wish);
  share.tasks.push_back(&task);
  return leaves;
}

std::vector<Task*> StealPolicy::take_share(Peer thief, const Wish& wish, std::size_t thieves,
                                           const Admits& admits) {
  const Instant now = domain_.clock.now();
  const Duration booked = std::max(port_free_at_, now) - now;
  const Topology::Shape shape = domain_.attempt.topology.shape(thief);
  Share share{wish, std::int64_t{shape.nodes} * shape.workers, static_cast<std::int64_t>(thieves), booked};
  const bool is_burst = domain_.peer_loads.busy.load(relaxed) < most_busy_in_bursts &&
                        busy_for_ < trips_of_burst * traffic_.round_trip;
  // On a quick network a link's crossings cost no more than its tasks do.
  if (is_burst && domain_.uplink.slow.load(relaxed)) {
    const bool rests = domain_.peer_loads.share(thief).rests();
    share.link_wait = (rests ? trips_for_link_to_resting : trips_for_link) * traffic_.round_trip;
  }
  std::vector<std::pair<RunQueue*, Duration>> queues;
  for (WorkerState& thread : domain_.scheduler.worker_threads()) {
    share.all_work += queues.emplace_back(&thread.queue, work_in(thread.queue, wish.before)).second;
  }
  const std::size_t workers = domain_.scheduler.workers();
  // Or the two would pass their last tasks to and fro.
  if (wish.hunger == Hunger::soon) share.room = std::min(share.room, std::max(ready_, workers) - workers);
  std::ranges::stable_sort(queues, std::greater{}, &std::pair<RunQueue*, Duration>::second);
  const double part = static_cast<double>(share.thief_workers) /
                      static_cast<double>(workers + share.thieves * share.thief_workers);
  for (const auto& [queue, work] : queues) {
    share.due += times(part, work);
    const std::size_t half = share.tasks.size() + (queue->size() + 1) / 2;
    const auto is_full = [&] {
      if (share.tasks.size() >= share.room) return true;
      if (rules_.plain) return share.tasks.size() >= half;
      return share.work >= share.due || share.bytes >= std::max(first_share_bytes, traffic_.bytes_sent);
    };
    // The second look is so that tasks which stay hide no others.
    for (const std::size_t skip : {std::size_t{0}, anywhere_in(*queue)}) {
      std::size_t stayed = 0;
      if (is_full() || skip >= queue->size()) break;
      queue->shed(skip, [&](Task& task) {
        const RunQueue::Verdict verdict = is_full() || stayed == window ? stop : judge(task, share, admits);
        stayed = verdict == stays ? stayed + 1 : 0;
        ++effort_;
        return verdict;
      });
    }
  }
  port_free_at_ =
      now + booked + (share.transfer - booked) / (wish.picoseconds_a_byte != 0 ? 1 : port_speedup);
  return std::move(share.tasks);
}

}  // namespace troth::runtime
