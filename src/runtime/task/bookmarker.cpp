#include "runtime/task/bookmarker.hpp"

#include "base/plant.hpp"

namespace troth::runtime {
namespace {

// A log may take about a hundredth of its task's time, in which one byte is hashed for each 10 ns.
constexpr std::uint32_t least_logged_nanoseconds = 1'000'000;
constexpr std::size_t nanoseconds_each_byte = 10;
constexpr std::size_t bytes_each_effect = 1024;
constexpr std::size_t allowance_of_unknown = std::size_t{4} << 20;
constexpr std::size_t most_cleared_bytes = std::size_t{256} << 10;
// Of promises and of facts, since each cut writes them all again.
constexpr std::size_t longest_log = std::size_t{1} << 16;
constexpr std::size_t most_spare_table_bytes = 256;
constexpr std::size_t most_simple_handles = most_spare_table_bytes / sizeof(Bookmark::Given);

template <class T>
void empty_table(ThreadContext& context, SharedVector<T>& table) {
  table.size() * sizeof(T) > most_spare_table_bytes ? table.free(context) : table.truncate(0);
}

}  // namespace

Bookmarker::Bookmarker(Dataflow& flow, Recorder& recorder, Epoch& epoch, bool runs_tasks)
    : flow_(flow),
      recorder_(recorder),
      epoch_(epoch),
      mark_(flow.thread().bookmark),
      runs_tasks_(runs_tasks) {
  if (runs_tasks_ && flow.domain().signals.can_fence()) mark_.lock.favour_owner();
}

Bookmarker::~Bookmarker() {
  if (!runs_tasks_) return;
  mark_.handles.free(flow_);
  mark_.buffers.free(flow_);
  mark_.made.free(flow_);
  mark_.facts.free(flow_);
  mark_.origins.free(flow_);
}

// The task is about to take these out of its arguments.
void Bookmarker::copy_tables(std::span<const Handle> handles, std::span<const Slice> buffers) {
  for (const Handle& handle : handles) {
    if (handle.role == Role::input) continue;
    Bookmark::Given& given = *mark_.handles.extend(flow_);
    given.is_empty = handle.cell == nullptr;
    given.origin = !given.is_empty && handle.role == Role::promise ? handle.cell->origin : nullptr;
    if (!given.is_empty) given.address = handle.cell->address;
  }
  for (const Slice& slice : buffers) {
    *mark_.buffers.extend(flow_) = slice;
    if (slice.owner != nullptr) ThreadContext::retain(*slice.owner);
  }
}

void Bookmarker::copy_origins() {
  const std::span<Bookmark::Given> handles = mark_.handles.items();
  Origin* copy = mark_.origins.extend(
      flow_, handles.size() - std::ranges::count(handles, nullptr, &Bookmark::Given::origin));
  for (Bookmark::Given& given : handles) {
    if (given.origin == nullptr) continue;
    std::memcpy(copy, given.origin, offsetof(Origin, label) + given.origin->label_size);
    given.origin = copy++;
  }
}

void Bookmarker::begin(Task& task, std::uint32_t usual_nanoseconds) {
  Parcel& arguments = *task.arguments;
  mark_.handles.truncate(0);
  if (arguments.buffer_count != 0 || arguments.handle_count > most_simple_handles ||
      task.coroutine != nullptr || usual_nanoseconds - 1 >= least_logged_nanoseconds ||
      (task.spec.flags & TaskSpec::begun) != 0 ||
      flow_.domain().kinds[task.spec.kind].owed_logs.load(relaxed) != 0) {
    prepare(task, usual_nanoseconds);
  } else if (arguments.handle_count != task.input_count) {
    copy_tables(arguments.handles(), {});
  }
  open(task, false);
}

void Bookmarker::prepare(Task& task, std::uint32_t usual_nanoseconds) {
  is_simple_ = false;
  Parcel& arguments = *task.arguments;
  const bool is_begun = (task.spec.flags & TaskSpec::begun) != 0;
  if (is_begun) [[unlikely]] {
    task.spec.flags &= ~TaskSpec::begun;
    begin_repeating(arguments);
    copy_tables(arguments.handles().first(arguments.handle_count - mark_.done.made),
                arguments.buffers().first(arguments.buffer_count - 1));
    copy_origins();
  } else if (arguments.handle_count + arguments.buffer_count != task.input_count) {
    copy_tables(arguments.handles(), arguments.buffers());
  }
  std::atomic<std::uint16_t>& owed_logs = flow_.domain().kinds[task.spec.kind].owed_logs;
  const std::uint16_t owed = owed_logs.load(relaxed);
  if (is_begun || usual_nanoseconds == 0 || task.coroutine != nullptr || owed != 0) {
    if (owed != 0) owed_logs.store(owed - 1, relaxed);
    begin_log(task, allowance_of_unknown + usual_nanoseconds / nanoseconds_each_byte);
    if (task.coroutine != nullptr) recorder_.begin(task);
  } else if (usual_nanoseconds >= least_logged_nanoseconds) {
    begin_log(task, usual_nanoseconds / nanoseconds_each_byte);
  }
}

void Bookmarker::resume(Task& task, Parcel& value) {
  History& history = task.coroutine->history;
  if (history.dropped) return recorder_.resume(history, value);
  if (History::Store* const store = history.store; store != nullptr && store->begun != nullptr) [[unlikely]] {
    history.events.truncate(history.events.size() - store->begun_bytes);
    begin_repeating(*store->begun);
    flow_.release(*std::exchange(store->begun, nullptr));
  }
  is_simple_ = false;
  mark_.handles.truncate(0);
  mark_.resumption = {history.events.size(), history.blocks().size(), history.effects, history.buffers,
                      history.taken_bytes};
  ThreadContext::retain(*(awaited_ = task.coroutine->waiter.cell));
  recorder_.put_off_spills();
  recorder_.resume(history, value);
  begin_log(task, allowance_of_unknown);
  open(task, true);
}

void Bookmarker::open(Task& task, bool is_resumed) {
  is_savable_ = true;
  mark_.task = &task;
  mark_.is_resumed = is_resumed;
  step();
  mark_.lock.unlock();
}

void Bookmarker::tidy_up(std::uint32_t kind) {
  if (repeats_) diverge();
  is_simple_ = true;
  spare_inputs_.clear();
  release_all();
  empty_table(flow_, mark_.handles);
  if (has_log_) end_log();
  if (mark_.was_missed.load(relaxed)) [[unlikely]] {
    mark_.was_missed.store(false, relaxed);
    flow_.domain().kinds[kind].owed_logs.store(UINT16_MAX, relaxed);
  }
}

void Bookmarker::release_all() {
  if (awaited_ != nullptr) flow_.release(*std::exchange(awaited_, nullptr));
  if (mark_.buffers.empty()) return;
  for (const Slice& slice : mark_.buffers.items()) {
    if (slice.owner != nullptr) flow_.release(*slice.owner);
  }
  empty_table(flow_, mark_.buffers);
}

void Bookmarker::spoil() {
  is_savable_ = false;
  release_all();
  if (!has_log_) return;
  stop_logging();
  recorder_.allow_spills();
}

bool Bookmarker::is_in_the_way(std::size_t bytes) const {
  const Budget& budget = flow_.domain().budget;
  const bool holds_more = !spare_inputs_.empty() || mark_.task->coroutine != nullptr;
  if (!holds_more && mark_.buffers.empty()) return false;
  if (bytes < Budget::notable_bytes ? !budget.is_half_full() : budget.is_plentiful({Need::Use::ship, bytes}))
    return false;
  // The arguments themselves keep what the task has only borrowed.
  return holds_more || std::ranges::count(mark_.task->arguments->buffers(), nullptr, &Slice::owner) !=
                           std::ranges::count(mark_.buffers.items(), nullptr, &Slice::owner);
}

// A kind that has yet to be timed may be of any length, and pays only once.
bool Bookmarker::affords_copy(std::size_t bytes) {
  if (mark_.task->coroutine == nullptr && spare_inputs_.empty() && mark_.buffers.empty()) return true;
  const bool is_timed = flow_.domain().kinds[mark_.task->spec.kind].nanoseconds.load(relaxed) != 0;
  return logs_ && (!is_timed || affords(bytes)) && !is_in_the_way(bytes);
}

void Bookmarker::begin_log(Task& task, std::size_t allowance) {
  has_log_ = true;
  logs_ = task.arguments == nullptr || task.arguments->total_bytes < detail::max_value_bytes / 2;
  began_at_ = flow_.domain().microseconds.load(relaxed);
  allowance_ = allowance;
  hashed_bytes_ = cleared_bytes_ = 0;
  if (task.coroutine != nullptr) return;
  hashes_ = {};
  recorder_.hash_into(hashes_);
}

void Bookmarker::end_log() {
  has_log_ = logs_ = false;
  so_far_ = mark_.done = {};
  empty_table(flow_, mark_.made);
  empty_table(flow_, mark_.facts);
  empty_table(flow_, mark_.origins);
}

void Bookmarker::stop_logging() {
  logs_ = false;
  if (!repeats_ && mark_.task->coroutine == nullptr) recorder_.stop();
}

bool Bookmarker::affords(std::size_t bytes) {
  hashed_bytes_ += bytes;
  if (hashed_bytes_ <= allowance_ || repeats_) return true;
  const std::uint32_t now = flow_.domain().microseconds.load(relaxed);
  allowance_ += std::size_t{now - std::exchange(began_at_, now)} * 1000 / nanoseconds_each_byte;
  return hashed_bytes_ <= allowance_;
}

// A coroutine's bytes are hashed in any case.
bool Bookmarker::affords_effect(std::size_t bytes) {
  if (mark_.made.size() + 1 >= longest_log) return false;
  if (!affords(bytes_each_effect + (mark_.task->coroutine == nullptr ? bytes : 0))) return false;
  if (mark_.done.effects == 0 && !mark_.handles.empty()) copy_origins();
  return true;
}

bool Bookmarker::hashes(std::size_t bytes) {
  if (!affords(bytes)) stop_logging();
  return recorder_.active();
}

// Both runs must clear the same blocks, so this takes no account of time.
bool Bookmarker::clears(std::size_t bytes) { return (cleared_bytes_ += bytes) <= most_cleared_bytes; }

void Bookmarker::note_made(const Cell& cell) {
  if (!logs_) return;
  *mark_.made.extend(flow_) = cell.address;
  if (++so_far_.made == longest_log) stop_logging();
}

std::uint32_t Bookmarker::fact(Fact present) {
  if (repeats_) return earlier_facts_.answer(present);
  if (!logs_) return present.answer;
  *mark_.facts.extend(flow_) = present;
  if (++so_far_.facts == longest_log) stop_logging();
  return present.answer;
}

void Bookmarker::count_effect() {
  const History& history = mark_.task->coroutine != nullptr ? mark_.task->coroutine->history : hashes_;
  ++so_far_.effects;
  Bookmark::Deeds& done = mark_.done;
  if (!repeats_)
    return void(done = {so_far_.effects, so_far_.made, so_far_.facts, history.effects, history.buffers});
  if (so_far_.effects != done.effects) return;
  const bool differs = so_far_.made != done.made || history.effects != done.effects_hash ||
                       history.buffers != done.buffers_hash;
  if (differs && !planted<"repeat-not-compared">) diverge();
  so_far_ = done;
  repeats_ = false;
  hashed_bytes_ = 0;
  if (!logs_) stop_logging();
}

void Bookmarker::begin_repeating(Parcel& begun) {
  ByteReader notes({begun.buffers().back().data, begun.buffers().back().size});
  mark_.done = notes.get<Bookmark::Deeds>();
  earlier_facts_ = {};
  while (!notes.rest().empty()) earlier_facts_.add(*mark_.facts.extend(flow_) = notes.get<Fact>());
  made_before_.clear();
  for (Handle& handle : begun.handles().last(mark_.done.made)) {
    *mark_.made.extend(flow_) = handle.cell->address;
    made_before_.push_back(std::exchange(handle.cell, nullptr));
  }
  repeats_ = true;
}

Cell& Bookmarker::next_made() {
  if (so_far_.made == made_before_.size()) diverge();
  return *made_before_[so_far_.made++];
}

// Whatever it did next would join a second run to the effects of the first.
void Bookmarker::diverge() const {
  Domain& domain = flow_.domain();
  domain.cut.diverged.store(mark_.task);
  domain.signals.wake_agent();
  for (;;) domain.clock.sleep(std::chrono::hours(1));
}

}  // namespace troth::runtime
