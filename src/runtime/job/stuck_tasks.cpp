#include "runtime/job/stuck_tasks.hpp"

#include <fmt/format.h>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

constexpr int looks_each_patience = 20;
// Machines differ, and so do the tasks of a kind, but seldom by this much.
constexpr int telling_ratio = 4;
// A rehearsal may be stuck too, so there is another when the segment has run this many times as long.
constexpr int ratio_of_rehearsals = 8;
// A script is copied several times on its way.
constexpr std::size_t most_script_bytes = std::size_t{256} << 20;

}  // namespace

StuckTasks::StuckTasks(ThreadContext& context, Host& host, Messenger& messenger, Duration patience)
    : context_(context), domain_(context.domain()), host_(host), messenger_(messenger), patience_(patience) {
  for (std::uint32_t worker = 0; worker < domain_.scheduler.workers(); ++worker)
    watches_.push_back({{worker}});
  looked_at_ = domain_.clock.now();
}

ByteWriter& StuckTasks::begin(Cue cue, Segment segment, std::uint64_t figure) {
  ByteWriter& out = messenger_.begin(Topic::rehearsal);
  out.put(cue);
  out.put(segment);
  out.put(figure);
  return out;
}

void StuckTasks::tell(Peer to, Cue cue, Segment segment, std::uint64_t figure) {
  begin(cue, segment, figure);
  messenger_.send_control(to);
}

void StuckTasks::tend(Instant now) {
  if (const Task* const task = domain_.cut.diverged.load();
      task != nullptr && !std::exchange(has_reported_, true))
    host_.diverged(describe(task->spec) + " did not repeat what it had done before the checkpoint");
  if (guest_ && guest_->rehearsal->outcome() != Rehearsal::Outcome::unknown) {
    const bool finished = guest_->rehearsal->outcome() == Rehearsal::Outcome::finished;
    tell(guest_->owner, finished ? Cue::finished : Cue::failed, guest_->segment, guest_->waited.count());
    guest_->rehearsal->destroy(context_);
    guest_.reset();
  }
  const Duration interval = patience_ / looks_each_patience;
  if (now - looked_at_ < interval || domain_.alone() || !domain_.attempt.checkpoints) return;
  const Duration gap = now - std::exchange(looked_at_, now);
  const std::int64_t work = domain_.total(&WorkerState::work_nanoseconds);
  idle_for_ = std::exchange(work_, work) == work ? idle_for_ + gap : Duration{};
  // A machine that was paused has not been running its tasks meanwhile.
  const Duration passed = std::min(gap, 2 * interval);
  for (Watch& watch : watches_) look_at(watch, passed);
  if (guest_) tend_guest(*guest_, passed);
}

void StuckTasks::with_bookmark(const Watch& watch, const std::function<void(const Bookmark&)>& read) const {
  Bookmark& mark = domain_.scheduler.threads()[watch.segment.worker].bookmark;
  mark.lock.try_visit([&] { domain_.signals.fence_all_threads(); },
                      [&] {
                        if (mark.task != nullptr && mark.steps.load(relaxed) == watch.steps) read(mark);
                      });
}

void StuckTasks::look_at(Watch& watch, Duration passed) {
  const WorkerState& thread = domain_.scheduler.threads()[watch.segment.worker];
  const std::uint32_t steps = thread.bookmark.steps.load(relaxed);
  // A wait for memory is the runtime's doing.
  if (steps != watch.steps || thread.state.load() != WorkerState::running || thread.locked_out.load())
    return move_on(watch, steps);
  watch.waited += passed;
  if (!watch.spec) with_bookmark(watch, [&](const Bookmark& mark) { watch.spec = mark.task->spec; });
  if (!watch.spec || (watch.spec->flags & TaskSpec::pinned) != 0) return;
  if (watch.took_elsewhere) return judge(watch, passed);
  if (watch.waited < std::max({patience_, watch.asks_at, telling_ratio * longest_[watch.spec->kind]})) return;
  const std::uint32_t domains = domain_.attempt.topology.domains();
  tell((domain_.index + 1 + (watch.asked++ + watch.segment.worker) % (domains - 1)) % domains, Cue::ask,
       watch.segment);
}

void StuckTasks::move_on(Watch& watch, std::uint32_t steps) {
  if (watch.spec) longest_[watch.spec->kind] = std::max(longest_[watch.spec->kind], watch.waited);
  for (const Peer peer : watch.understudies) tell(peer, Cue::over, watch.segment, watch.waited.count());
  longest_of_all_ = std::max(longest_of_all_, watch.waited);
  watch = {{watch.segment.worker, watch.segment.number + 1}, steps};
}

// While others of its kind end here, it may only be waiting its turn for a lock.
void StuckTasks::judge(Watch& watch, Duration passed) {
  const std::uint64_t work = Profile::sum_of(domain_.profiles)[Profile::first_kind + watch.spec.value().kind];
  watch.in_vain = std::exchange(watch.work_of_kind, work) == work ? watch.in_vain + passed : Duration{};
  if (watch.in_vain >= patience_ / 2 + telling_ratio * watch.took_elsewhere.value())
    report(watch.spec.value(), watch.waited, watch.took_elsewhere.value());
}

void StuckTasks::tend_guest(Guest& guest, Duration passed) {
  if (domain_.scheduler.threads()[guest.worker].state.load() == WorkerState::rehearsing)
    guest.waited += passed;
  // It does harm only if it is in some task's way.
  const bool may_hinder = domain_.scheduler.ready_tasks() + domain_.budget.held_tasks() != 0;
  if (guest.took_elsewhere && guest.waited >= patience_ + telling_ratio * *guest.took_elsewhere &&
      may_hinder && idle_for_ >= patience_ / 2)
    report(guest.rehearsal->spec(), guest.waited, *guest.took_elsewhere);
}

void StuckTasks::report(const TaskSpec& spec, Duration here, Duration elsewhere) {
  if (std::exchange(has_reported_, true)) return;
  using Seconds = std::chrono::duration<double>;
  host_.stuck(fmt::format(
      "the task of {} is stuck: it has run for {:.0f} s, and took under {:.0f} s on another machine",
      describe(spec), Seconds(here).count(), Seconds(elsewhere).count() + 1));
}

// A rehearsal cannot be stopped, so it takes only a worker that no task is likely to miss.
std::optional<std::uint32_t> StuckTasks::spare_worker() const {
  const Scheduler& scheduler = domain_.scheduler;
  const std::span<WorkerState> threads = scheduler.worker_threads();
  const auto sleeps = [](const WorkerState& thread) { return thread.state.load() == WorkerState::asleep; };
  std::optional<std::uint32_t> found;
  for (std::uint32_t worker = 0; worker < threads.size() && !guest_; ++worker) {
    if (!sleeps(threads[worker])) continue;
    const std::size_t each_node = scheduler.workers_each_node();
    const bool has_idle_neighbour =
        std::ranges::count_if(threads.subspan(scheduler.node_of(worker) * each_node, each_node), sleeps) > 1;
    const bool is_idle = idle_for_ >= patience_ / 2;
    if (threads[worker].residents.get() == 0 && (has_idle_neighbour || is_idle)) return worker;
    if (is_idle) found = worker;
  }
  return found;
}

std::size_t StuckTasks::spare_bytes() const {
  return std::min(Rehearsal::room_in(domain_.budget) / 2, most_script_bytes);
}

void StuckTasks::send_script(Watch& watch, Peer to, std::size_t most_bytes) {
  if (watch.waited < watch.asks_at) return;
  with_bookmark(watch, [&](const Bookmark& mark) {
    watch.asks_at = 2 * watch.waited;
    if (!Rehearsal::write_script(context_, begin(Cue::script, watch.segment), mark, most_bytes)) return;
    messenger_.send(to, {.priority = INT64_MAX - 1});
    watch.understudies.push_back(to);
    watch.asks_at = ratio_of_rehearsals * watch.waited;
  });
}

void StuckTasks::on_message(Message& message) {
  const auto cue = message.in.get<Cue>();
  const auto segment = message.in.get<Segment>();
  const auto figure = message.in.get<std::uint64_t>();
  const auto watch = std::ranges::find(watches_, segment, &Watch::segment);
  const std::optional<std::uint32_t> worker = spare_worker();
  switch (cue) {
    case Cue::ask:
      if (worker) tell(message.from, Cue::willing, segment, spare_bytes());
      break;
    case Cue::script:
      if (!worker) return tell(message.from, Cue::declined, segment);
      guest_ = {&Rehearsal::start(context_, message.in, *worker), *worker, message.from, segment};
      return tell(message.from, Cue::begun, segment);
    case Cue::over:
      if (guest_ && guest_->owner == message.from && guest_->segment == segment)
        guest_->took_elsewhere = Duration(figure);
      break;
    default:
      if (watch != watches_.end()) return hear(*watch, message.from, cue, figure);
      // The news that the segment had gone on may have passed the script.
      if (cue == Cue::begun) tell(message.from, Cue::over, segment, longest_of_all_.count());
  }
}

void StuckTasks::hear(Watch& watch, Peer from, Cue cue, std::uint64_t figure) {
  if (cue == Cue::willing) send_script(watch, from, std::min<std::size_t>(figure, spare_bytes()));
  if (cue == Cue::declined) watch.asks_at = {};
  if (cue == Cue::failed) watch.asks_at = 2 * watch.waited;
  if (cue == Cue::finished) watch.took_elsewhere = Duration(figure);
}

}  // namespace troth::runtime
