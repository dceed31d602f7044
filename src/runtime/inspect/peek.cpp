#include "runtime/inspect/peek.hpp"

#include <algorithm>
#include <bit>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint32_t least_crowd = 4;
constexpr std::size_t sampled_inputs = 4;

// The sanitizers are told to look away, since this reads what other threads are writing or have freed.
template <class Word>
[[gnu::noinline, gnu::no_sanitize_address, gnu::no_sanitize_thread]] Word read_word(const void* from) {
  using Aliasing [[gnu::may_alias]] = Word;
  return *static_cast<const volatile Aliasing*>(from);
}

template <class T>
T glance(const T& field) {
  using Word = std::conditional_t<alignof(T) >= 8, std::uint64_t,
                                  std::conditional_t<alignof(T) == 4, std::uint32_t, std::uint8_t>>;
  std::array<Word, sizeof field / sizeof(Word)> words{};  // NOLINT(bugprone-sizeof-expression)
  for (std::size_t i = 0; i < words.size(); ++i)
    words[i] = read_word<Word>(reinterpret_cast<const Word*>(&field) + i);
  return std::bit_cast<T>(words);
}

template <class T>
T glance(const std::atomic<T>& field) {
  return glance(reinterpret_cast<const T&>(field));
}

}  // namespace

template <class T>
bool Peek::in_mapping(const T* at, std::size_t count) const {
  const auto address = reinterpret_cast<std::uintptr_t>(at);
  const std::uintptr_t offset = address - reinterpret_cast<std::uintptr_t>(domain_.region.data());
  return address % alignof(T) == 0 && offset < domain_.region.size() &&
         count <= (domain_.region.size() - offset) / sizeof(T);
}

std::optional<CellSight> Peek::cell(const Cell* at) const {
  const std::span<const Cell> cells = domain_.cells.touched();
  const auto offset = reinterpret_cast<std::uintptr_t>(at) - reinterpret_cast<std::uintptr_t>(cells.data());
  if (offset >= cells.size_bytes() || offset % sizeof(Cell) != 0) return std::nullopt;
  const std::uint32_t references = glance(at->references) & ~linked_bit;
  if (references == 0) return std::nullopt;
  return CellSight{at, glance(at->address), glance(at->state) == set_state, references};
}

std::optional<TaskSight> Peek::task(const Task* at) const {
  if (!in_mapping(at)) return std::nullopt;
  const Cell* const result = glance(at->result);
  if (!cell(result) || glance(result->producer) != at) return std::nullopt;
  const std::uint32_t node = glance(at->node);
  const TaskSight sight{at, glance(at->spec), result,
                        node < domain_.attempt.topology.shape(domain_.index).nodes ? node : 0,
                        glance(at->reserved_bytes) != 0 && domain_.budget.held_tasks() != 0};
  const bool still = glance(result->producer) == at && glance(at->spec.name) == sight.spec.name;
  return still && sight.spec.kind < task_kinds().size() ? std::optional(sight) : std::nullopt;
}

std::optional<TaskSight> Peek::running_on(const WorkerState& thread) const {
  const std::uint32_t state = thread.state.load(std::memory_order_relaxed);
  if (state != WorkerState::running && state != WorkerState::blocked) return std::nullopt;
  // A replay's result does not point at it yet.
  if (const Task* const replayed = thread.replayed.load()) {
    const TaskSight sight{replayed, glance(replayed->spec), glance(replayed->result), glance(replayed->node)};
    if (thread.replayed.load() == replayed) return sight;
  }
  return task(thread.task.load(std::memory_order_relaxed));
}

std::optional<TaskSight> Peek::one_in(const RunQueue& queue) const {
  const TaskList list = glance(queue.list_);
  const auto ranked = glance(queue.heap_.entries_).items();
  if (list.size() > ranked.size()) return task(list.newest());
  const auto* const middle = ranked.data() + ranked.size() / 2;
  return !ranked.empty() && in_mapping(middle) ? task(glance(*middle).task) : std::nullopt;
}

std::optional<Origin> Peek::origin(const CellSight& promise) const {
  const Origin* const at = glance(promise.at->origin);
  if (!in_mapping(at)) return std::nullopt;
  const Origin origin = glance(*at);
  const bool still = glance(promise.at->origin) == at && glance(promise.at->address) == promise.address;
  const bool whole = origin.maker < task_kinds().size() && origin.label_size <= origin.label.size();
  return still && whole ? std::optional(origin) : std::nullopt;
}

std::optional<TaskSight> Peek::setter(const CellSight& promise) const {
  if (const Task* const producer = glance(promise.at->producer)) {
    const auto found = task(producer);
    return found && found->result == promise.at ? found : std::nullopt;
  }
  const auto made = origin(promise);
  const auto holder = made ? task(made->holder) : std::nullopt;
  return holder && holder->spec.name == made->holder_name ? holder : std::nullopt;
}

std::optional<std::uint32_t> Peek::maker_kind(const CellSight& promise) const {
  const Parcel* const value = glance(promise.at->value);
  if (!in_mapping(value)) return std::nullopt;
  const std::uint32_t kind = glance(value->maker_kind);
  const bool still = glance(promise.at->value) == value && glance(promise.at->address) == promise.address;
  return still && kind != forward_kind && kind < task_kinds().size() ? std::optional(kind) : std::nullopt;
}

std::optional<Peek::Size> Peek::size(const CellSight& promise) const {
  const Parcel* const value = glance(promise.at->value);
  if (!promise.set || glance(promise.at->away) || !in_mapping(value)) return std::nullopt;
  return Size{sizeof(Cell) + sizeof(Parcel) + glance(promise.at->value_bytes),
              glance(value->handle_count) != 0};
}

std::span<const Waiter> Peek::awaited(const TaskSight& task) const {
  const Coroutine* const coroutine = glance(task.at->coroutine);
  if (in_mapping(coroutine)) return {&coroutine->waiter, 1};
  const auto* const first = reinterpret_cast<const Waiter*>(task.at + 1);
  const std::size_t count = glance(task.at->input_count);
  return {first, in_mapping(first, count) ? count : 0};
}

std::optional<CellSight> Peek::first_unset_input(const TaskSight& task) const {
  for (const Waiter& waiter : awaited(task)) {
    if (glance(waiter.task) != task.at) break;
    if (const auto input = cell(glance(waiter.cell)); input && !input->set) return input;
  }
  return std::nullopt;
}

Peek::Waiters Peek::waiters(const CellSight& promise, std::size_t most) const {
  Waiters found;
  const Waiter* waiter = Cell::waiters_in(glance(promise.at->state));
  for (std::size_t steps = 0; in_mapping(waiter); waiter = glance(waiter->next), ++steps) {
    if (steps == most) return {std::max<std::size_t>(found.count, promise.references), found.newest};
    const Task* const reader = glance(waiter->task);
    if (reader == nullptr) continue;
    if (glance(waiter->cell) != promise.at) break;
    ++found.count;
    if (!found.newest) found.newest = task(reader);
  }
  return found;
}

std::vector<CellSight> Peek::crowded(std::vector<const Cell*> known, std::size_t samples,
                                     std::uint64_t turn) const {
  const auto consider = [&](const Cell* at) {
    if (const auto seen = cell(at); seen && seen->references >= least_crowd) known.push_back(at);
  };
  const std::span<const Cell> cells = domain_.cells.touched();
  const std::size_t stride = cells.size() / samples + 1;
  for (std::size_t first = 0; first < cells.size(); first += stride) {
    // A fixed stride could keep in step with a loop of the program's.
    const Cell& sample = cells[std::min(first + child_name(turn, first) % stride, cells.size() - 1)];
    consider(&sample);
    const auto producer = stride > 1 ? task(glance(sample.producer)) : std::nullopt;
    if (!producer) continue;
    const std::span<const Waiter> inputs = awaited(*producer);
    for (const Waiter& input : inputs.first(std::min(inputs.size(), sampled_inputs)))
      consider(glance(input.cell));
  }
  std::ranges::sort(known);
  known.erase(std::unique(known.begin(), known.end()), known.end());
  std::vector<CellSight> found;
  for (const Cell* const at : known) {
    if (const auto seen = cell(at); seen && seen->references >= least_crowd) found.push_back(*seen);
  }
  std::ranges::sort(found, std::greater(), &CellSight::references);
  return found;
}

}  // namespace troth::runtime
