#include "runtime/agent/balancer.hpp"

#include "runtime/recovery/cut.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

constexpr microseconds look_interval{500};
constexpr std::size_t light_bytes = 2048;
constexpr std::size_t largest_batch = 256;

// The CPU and the time that moving a byte takes, judged from how far away peers are.
double nanoseconds_per_byte(Duration round_trip) { return round_trip > microseconds(400) ? 4 : 0.5; }

}  // namespace

Balancer::Balancer(Dataflow& flow, Messenger& messenger, Directory& directory, Pacing& pacing,
                   Transit& transit)
    : flow_(flow),
      domain_(flow.domain()),
      messenger_(messenger),
      directory_(directory),
      pacing_(pacing),
      transit_(transit) {
  const std::uint32_t domains = domain_.attempt.topology.domains();
  for (std::uint32_t step = 1; step < domains; step *= 2)
    lifelines_.push_back({(domain_.index + domains - step) % domains});
}

void Balancer::send(Task& task, Peer to, Epoch epoch) {
  ByteWriter& out = messenger_.begin(Topic::task);
  out.put(epoch);
  out.put(task.spec);
  directory_.write_handle(out, *task.result, to);
  directory_.write_parcel(out, *task.arguments, to);
  messenger_.send(to, pacing_.delivery(task.spec.priority), *task.arguments);
  ++transit_.sent[epoch % 2];
  flow_.free_task(task);
}

void Balancer::on_task(Message& message) {
  const auto epoch = message.in.get<Epoch>();
  const auto spec = message.in.get<TaskSpec>();
  if (spec.kind >= task_kinds().size())
    throw Malformed("a task is of a kind that this program does not have");
  Cell& result = directory_.read_handle(message.in);
  Task& task = flow_.new_task(spec, directory_.read_parcel(message.in));
  task.result = &result;
  flow_.route(task);
  if (task.start_domain != domain_.index) task.node = any_node;
  messenger_.receive_bulk(message, *task.arguments, spec.priority, [this, &task, epoch] {
    flow_.admit(task, epoch);
    ++transit_.landed[epoch % 2];
  });
}

bool Balancer::is_idle() const {
  const Budget& budget = domain_.budget;
  return domain_.scheduler.idle_workers() != 0 && budget.held_tasks() == 0 && budget.used() < budget.tight();
}

// A task moves once it has waited as long as moving takes, and only if that costs less CPU than running it.
bool Balancer::worth_moving(Task& task, Duration round_trip) const {
  if (task.tied_to_node() || task.spec.kind == forward_kind || task.reserved_bytes != 0) return false;
  const std::size_t bytes = task.input_bytes();
  const double transfer = static_cast<double>(bytes) * nanoseconds_per_byte(round_trip);
  const std::uint32_t run_time = domain_.kinds[task.spec.kind].nanoseconds.load(std::memory_order_relaxed);
  if (bytes > light_bytes && run_time != 0 && 2 * transfer > run_time) return false;
  Duration move = 2 * round_trip + microseconds(200) + Duration(static_cast<std::int64_t>(transfer));
  // A placed task's result has to come back, and its readers were placed near it.
  if (task.spec.place.by != place::rule::anywhere) move = 4 * move + microseconds(2000);
  const auto waited =
      static_cast<std::int32_t>(domain_.microseconds.load(std::memory_order_relaxed) - task.ready_at);
  return microseconds(waited) >= move;
}

std::size_t Balancer::count_surplus() {
  const Duration round_trip = messenger_.traffic().round_trip;
  std::size_t count = 0;
  for (Seat& seat : domain_.scheduler.worker_seats()) {
    if (count >= hungry_.size()) break;
    if (seat.queue.top() == no_priority) continue;
    seat.queue.shed(8, [&](Task& task) {
      count += worth_moving(task, round_trip) ? 1 : 0;
      return false;
    });
  }
  return count;
}

void Balancer::give(Peer thief, std::uint32_t idle_workers) {
  const Duration round_trip = messenger_.traffic().round_trip;
  // Enough to keep the thief busy until it could come back for more.
  std::int64_t wanted_nanoseconds = idle_workers * (4 * round_trip + microseconds(1000)).count();
  std::vector<Task*> taken;
  const std::span<Seat> seats = domain_.scheduler.worker_seats();
  for (std::size_t i = 0; i < seats.size(); ++i) {
    RunQueue& queue = seats[(first_victim_ + i) % seats.size()].queue;
    // The oldest task of a recursion is half of its work. A loop's tasks are all alike.
    std::size_t share = queue.size() > 64 ? queue.size() / 2 : 1 + queue.size() / 16;
    queue.shed(share + 8, [&](Task& task) {
      const bool enough =
          taken.size() >= largest_batch || (taken.size() >= idle_workers && wanted_nanoseconds <= 0);
      if (share == 0 || enough || !worth_moving(task, round_trip)) return false;
      --share;
      wanted_nanoseconds -= domain_.kinds[task.spec.kind].nanoseconds.load(std::memory_order_relaxed);
      taken.push_back(&task);
      return true;
    });
  }
  ++first_victim_;

  // To a checkpoint, a stolen task ends here and is spawned anew.
  const Epoch epoch = domain_.cut.epoch.load(std::memory_order_relaxed);
  for (Task* const task : taken) {
    save_if_overtaken(flow_, *task, epoch);
    task->result->task_epoch.store(0, std::memory_order_relaxed);
    task->result->producer = nullptr;
    flow_.seat().unfinished.add(-1);
    send(*task, thief, epoch);
  }
  stolen_ += taken.size();
}

void Balancer::on_stealing(Message& message) {
  if (message.topic == Topic::hungry) return hungry_.push_back(message.from);
  if (message.topic == Topic::steal) return give(message.from, message.in.get<std::uint32_t>());
  for (Lifeline& lifeline : lifelines_)
    lifeline.registered = lifeline.registered && lifeline.peer != message.from;
  if (!is_idle()) return;
  messenger_.begin(Topic::steal).put(domain_.scheduler.idle_workers());
  messenger_.send_control(message.from);
}

void Balancer::tend(Instant now) {
  if (is_idle()) {
    for (Lifeline& lifeline : lifelines_) {
      if (std::exchange(lifeline.registered, true)) continue;
      messenger_.begin(Topic::hungry);
      messenger_.send(lifeline.peer, {.priority = net::control_priority, .patience = look_interval});
    }
  }
  if (hungry_.empty() || now < next_look_) return;
  next_look_ = now + look_interval;
  if (domain_.scheduler.idle_workers() != 0) return;
  for (std::size_t offers = std::min(count_surplus(), hungry_.size()); offers > 0; --offers) {
    messenger_.begin(Topic::surplus);
    messenger_.send_control(hungry_.front());
    hungry_.erase(hungry_.begin());
  }
}

}  // namespace troth::runtime
