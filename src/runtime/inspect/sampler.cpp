#include "runtime/inspect/sampler.hpp"

namespace troth::runtime {
namespace {

// No round number, or it could keep step with a program that sleeps.
constexpr Duration tick_length(std::int64_t{1} << 22);
constexpr std::size_t most_moments = 512;
// Each look wakes an idle node, so it soon slows to this stride, and keeps what it has seen on the way.
constexpr std::int64_t restful_stride = 8;
constexpr std::size_t looks_at_a_hasty_stride = 48;

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

Duration Sampler::tend() {
  const Duration time = wall_time();
  const std::int64_t tick = time / tick_length / stride_ * stride_;
  const std::lock_guard hold(mutex_);
  if (tick == next_tick_ && (moments_.empty() || moments_.back().tick < tick)) {
    moments_.push_back(look());
    moments_.back().tick = tick;
    moments_.back().stride = stride_;
    if (stride_ < restful_stride && moments_.size() % looks_at_a_hasty_stride == 0) stride_ *= 2;
  }
  if (moments_.size() == most_moments) {
    stride_ *= 2;
    std::erase_if(moments_, [&](const launch::Moment& moment) { return moment.tick % stride_ != 0; });
    for (launch::Moment& moment : moments_) moment.stride = stride_;
  }
  next_tick_ = (tick / stride_ + 1) * stride_;
  return next_tick_ * tick_length - time;
}

launch::Moment Sampler::look() const {
  constexpr std::size_t plenty = 1 << 18;  // so that the sum over all domains fits
  const Scheduler& scheduler = domain_.scheduler;
  launch::Moment moment{.workers = scheduler.workers()};
  std::size_t queued = 0;
  std::size_t tied = 0;
  std::size_t longest = 0;
  for (const WorkerState& thread : scheduler.worker_threads()) {
    for (const RunQueue* const queue : {&thread.queue, &thread.tied, &thread.dealt}) {
      const std::size_t size = queue->size();
      const auto task = size != 0 ? peek_.one_in(*queue) : std::nullopt;
      queued += size;
      if (queue != &thread.queue || (task && (task->spec.flags & TaskSpec::pinned) != 0)) tied += size;
      if (!task || size <= longest) continue;
      longest = size;
      moment.queued_kind = task->spec.kind;
    }
    const std::size_t bound = thread.bound.size();
    queued += bound;
    tied += bound;
    const auto task = moment.kind == launch::Moment::no_kind ? peek_.running_on(thread) : std::nullopt;
    if (task) moment.kind = task->spec.kind;
  }
  moment.idle = std::min<std::size_t>(moment.workers, scheduler.idle_workers());
  moment.queued = std::min(queued, plenty);
  moment.tied = std::min(tied, plenty);
  moment.held = std::min(domain_.budget.held_tasks(), plenty);
  moment.leaving = std::clamp<std::int64_t>(domain_.uplink.loans.load(relaxed), 0, plenty);
  return moment;
}

launch::Moments Sampler::moments(Duration span) const {
  const std::int64_t first = (wall_time() - std::min(span, wall_time())) / tick_length;
  const std::lock_guard hold(mutex_);
  return {std::ranges::upper_bound(moments_, first, {}, &launch::Moment::tick), moments_.end()};
}

}  // namespace troth::runtime
