#include "runtime/job/lingering.hpp"

#include <ranges>

#include "base/plant.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/store/evictor.hpp"
#include "runtime/task/saved_segment.hpp"
#include "runtime/task/task_kinds.hpp"

namespace troth::runtime {
namespace {

// Nothing more will be freed for it.
constexpr std::chrono::seconds longest_wait_for_memory{1};
constexpr std::size_t memory_steps = 128;  // of the budget, in which the keeper hears of changes

bool may_linger(const Bookmark& mark) {
  const Task& task = *mark.task;
  const auto is_promise = [](const Handle& handle) { return handle.role >= Role::promise; };
  return is_let_linger(task.spec.kind) && task.coroutine == nullptr && task.spec.kind > receive_kind &&
         !always_forwards(task.spec.kind) && (task.spec.flags & (TaskSpec::unsure | TaskSpec::scoped)) == 0 &&
         ((mark.done.effects == 0 && std::ranges::none_of(task.arguments->handles(), is_promise)) ||
          planted<"lingerer-with-effects">);
}

}  // namespace

Lingering::Lingering(Worker& context, Host& host, Messenger& messenger, Checkpoints& checkpoints,
                     Duration grace)
    : domain_(context.domain()),
      context_(context),
      host_(host),
      messenger_(messenger),
      checkpoints_(checkpoints),
      parks_at_(domain_.clock.now() + grace),
      has_stopped_(domain_.scheduler.workers()) {
  messenger.seal();
  domain_.scheduler.pause(true);
  checkpoints.cancel();
}

// Only workers then use the heap, and nothing uses the job's files.
bool Lingering::is_still() const {
  return messenger_.is_cut_off() && checkpoints_.stage() != Checkpoints::Stage::saving &&
         !domain_.store.is_busy.load();
}

void Lingering::tend(Instant now) {
  if (is_over()) return;
  // One that wakes sees the pause before it looks for a task.
  for (std::uint32_t worker = 0; worker < has_stopped_.size(); ++worker) {
    if (domain_.scheduler.threads()[worker].state.load() == WorkerState::asleep) has_stopped_[worker] = true;
  }
  if (!told_) {
    if (std::ranges::count(has_stopped_, false) == 0) return tell();
    if (now < parks_at_ || !is_still()) return;
    Fingerprinter fingerprinter;
    for (std::uint32_t worker = 0; worker < has_stopped_.size(); ++worker) keep(worker, now, fingerprinter);
    if (!kept_.empty() && stop_all_else()) shed_memory();
    return tell();
  }
  // The tasks that are held will never run, and a lingerer must not wait behind them.
  for (std::size_t left = domain_.budget.held_tasks(); left != 0; --left) {
    if (const Task* const held = domain_.budget.force([](Task&, Need::Use) { return true; }))
      domain_.budget.give_back(held->reserved_bytes);
  }
  const auto is_concluded = [&](Kept& kept) { return conclude(kept, now); };
  std::erase_if(kept_, is_concluded);
  // One that has been given up half way must stop as well.
  if (!kept_.empty() && std::ranges::any_of(std::views::iota(0U, domain_.scheduler.workers()),
                                            std::bind_front(&Lingering::must_park, this)))
    stop_all_else();
  tell();
}

void Lingering::keep(std::uint32_t worker, Instant now, Fingerprinter& fingerprinter) {
  WorkerState& thread = domain_.scheduler.threads()[worker];
  Bookmark& mark = thread.bookmark;
  const auto visit = [&] {
    if (!may_linger(mark) || thread.awaits_keeper.load()) return;
    Task& task = *mark.task;
    const Fingerprint fingerprint =
        fingerprinter.of(task.spec, *SavedSegment(context_, mark).task().arguments, task.inputs());
    // A value at that address is never evicted.
    Cell& result = context_.new_cell(root_address, false);
    ThreadContext::retain(result);
    result.producer = &task;
    std::atomic_ref(task.result).store(&result, std::memory_order_release);
    kept_.push_back({{task.spec.name, worker, task.spec.kind, fingerprint.front()},
                     fingerprint,
                     &result,
                     mark.steps.load(relaxed),
                     now});
  };
  mark.lock.try_visit([&] { domain_.signals.fence_all_threads(); }, visit);
}

bool Lingering::conclude(Kept& kept, Instant now) {
  const WorkerState& thread = thread_of(kept);
  const bool has_ended = kept.result->is_set();  // first, so that the steps are all of its effects
  if (thread.state.load() != WorkerState::blocked) kept.ran_at = now;
  // If an input fails, only the attempt that it belongs to would hear, and its reader waits for ever.
  if ((thread.bookmark.steps.load(relaxed) != kept.steps && !planted<"lingerer-tries-an-effect">) ||
      now > kept.ran_at + longest_wait_for_memory || thread.awaits_keeper.load())
    return true;
  // If it has returned a future after all, its result is never set, or is set to what another task made.
  if (!has_ended) return has_stopped_[kept.task.worker];
  Parcel& value = *kept.result->value;
  try {
    if (!value.failed && value.handle_count == 0 && value.maker == kept.task.name) {
      write_lingered(domain_, kept.task.name, kept.fingerprint, value);
      remnant_.ended.push_back(kept.task);
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the task runs again
  }
  has_stopped_[kept.task.worker] = true;
  context_.release(*kept.result);
  context_.trim();
  domain_.heap.return_free_pages(0);
  return true;
}

bool Lingering::must_park(std::uint32_t worker) const {
  return !has_stopped_[worker] &&
         std::ranges::none_of(kept_, [worker](const Kept& kept) { return kept.task.worker == worker; });
}

bool Lingering::stop_all_else() {
  bool is_stopped = true;
  for (std::uint32_t worker = 0; is_stopped && worker < has_stopped_.size(); ++worker) {
    if (!must_park(worker)) continue;
    remnant_.has_parked = has_stopped_[worker] = true;
    is_stopped = planted<"other-task-not-parked"> || host_.park(worker);
  }
  if (!is_stopped || !host_.has_only_workers()) kept_.clear();
  return !kept_.empty();
}

void Lingering::shed_memory() {
  checkpoints_.give_up();
  Evictor(domain_).discard_all(context_);
  CopyCache(context_).make_room(domain_.budget.limit());
  domain_.budget.count_lingering(0);
  context_.trim();
  domain_.cells.return_free_pages();
  domain_.heap.return_free_pages(0);
}

void Lingering::tell() {
  remnant_.running.clear();
  for (const Kept& kept : kept_) remnant_.running.push_back(kept.task);
  const std::size_t step = domain_.budget.limit() / memory_steps + 1;
  remnant_.memory_bytes = (domain_.budget.used() + domain_.budget.decoded_bytes()) / step * step + step;
  if (told_ != remnant_) host_.lingering(told_.emplace(remnant_));
}

}  // namespace troth::runtime
