#include "runtime/inspect/sampler.hpp"

#include "base/text.hpp"
#include "launch/backtrace.hpp"
#include "runtime/domain/profile.hpp"

namespace troth::runtime {
namespace {

// No round number, or it could keep step with a program that sleeps.
constexpr Duration tick_length(std::int64_t{1} << 22);
constexpr std::size_t most_moments = 512;
constexpr std::size_t longest_name = 120;

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

std::string name_of(std::size_t kind) {
  return std::string(clip(launch::short_function_name(task_kinds().at(kind).name), longest_name));
}

}  // namespace

Duration Sampler::tend() {
  const Duration time = wall_time();
  const std::int64_t tick = time / tick_length / stride_ * stride_;
  const std::lock_guard hold(mutex_);
  if (tick == next_tick_ && (moments_.empty() || moments_.back().tick < tick)) {
    moments_.push_back(look());
    moments_.back().tick = tick;
  }
  if (moments_.size() == most_moments) {
    stride_ *= 2;
    std::erase_if(moments_, [&](const launch::Moment& moment) { return moment.tick % stride_ != 0; });
  }
  next_tick_ = (tick / stride_ + 1) * stride_;
  return next_tick_ * tick_length - time;
}

launch::Moment Sampler::look() const {
  constexpr std::size_t plenty = 1 << 18;  // so that the sum over all domains fits
  const Scheduler& scheduler = domain_.scheduler;
  const std::size_t queued = scheduler.ready_tasks();
  std::size_t untied = 0;
  launch::Moment moment{.workers = scheduler.workers()};
  for (const WorkerState& thread : scheduler.worker_threads()) {
    untied += thread.queue.size();
    const auto task = moment.kind == launch::Moment::no_kind ? peek_.running_on(thread) : std::nullopt;
    if (task) moment.kind = task->spec.kind;
  }
  moment.idle = std::min<std::size_t>(moment.workers, scheduler.idle_workers());
  moment.queued = std::min(queued, plenty);
  moment.tied = std::min(queued - std::min(queued, untied), plenty);
  moment.held = std::min(domain_.budget.held_tasks(), plenty);
  return moment;
}

launch::Moments Sampler::moments(Duration span) const {
  const std::int64_t first = (wall_time() - std::min(span, wall_time())) / tick_length;
  const std::lock_guard hold(mutex_);
  return {std::ranges::upper_bound(moments_, first, {}, &launch::Moment::tick), moments_.end()};
}

launch::Spending spending_of(std::span<const std::uint64_t> profile, launch::Moments moments) {
  static_assert(launch::Cost::counts.size() == Profile::counts);
  launch::Spending spending{.moments = std::move(moments)};
  for (std::size_t kind = 0; kind < profile.size() / Profile::counts; ++kind) {
    launch::Cost cost;
    for (std::size_t word = kind * Profile::counts; const auto count : launch::Cost::counts)
      cost.*count = profile[word++];
    if (cost != launch::Cost{}) spending.functions[name_of(kind)] += cost;
  }
  for (const launch::Moment& moment : spending.moments) {
    if (moment.kind < task_kinds().size() && !spending.names.contains(moment.kind))
      spending.names[moment.kind] = name_of(moment.kind);
  }
  return spending;
}

}  // namespace troth::runtime
