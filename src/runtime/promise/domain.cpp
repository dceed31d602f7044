#include "runtime/promise/domain.hpp"

#include <memory>

#include "runtime/promise/names.hpp"
#include "runtime/task/profile.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t page = 4096;

std::size_t cell_count(std::size_t budget_bytes) {
  return std::min<std::size_t>(budget_bytes / sizeof(Cell) + (1U << 16), UINT32_MAX);
}

std::size_t thread_count(Topology::Shape shape) { return std::size_t{shape.nodes} * shape.workers + 1; }

// Cuts room for `count` objects off the front of `rest`, without touching it.
template <class T>
std::span<T> carve(std::span<std::byte>& rest, std::size_t count) {
  auto* first = reinterpret_cast<T*>(rest.data());
  rest = rest.subspan((count * sizeof(T) + page - 1) / page * page);
  return {first, count};
}

template <class T>
std::span<T> construct(std::span<std::byte>& rest, std::size_t count) {
  const std::span<T> objects = carve<T>(rest, count);
  std::uninitialized_value_construct(objects.begin(), objects.end());
  return objects;
}

}  // namespace

std::size_t Domain::mapping_bytes(std::size_t budget_bytes, Topology::Shape shape) {
  // The heap has slack beyond the budget, so that the budget's clear error comes before a full heap.
  const std::size_t heap_bytes = 2 * budget_bytes + (std::size_t{256} << 20);
  return heap_bytes + cell_count(budget_bytes) * sizeof(Cell) +
         thread_count(shape) * (sizeof(WorkerState) + Profile::words() * sizeof(Tally));
}

Domain& Domain::create(std::span<std::byte> zeroed, const Attempt& attempt, DomainIndex index,
                       std::size_t budget_bytes, const Clock& clock, Signals& signals) {
  const Topology::Shape shape = attempt.topology.shape(index);
  std::span<std::byte> rest = zeroed;
  Domain* const domain = carve<Domain>(rest, 1).data();
  const auto threads = construct<WorkerState>(rest, thread_count(shape));
  const auto kinds = construct<KindRecord>(rest, task_kinds().size());
  const auto profiles = carve<Tally>(rest, thread_count(shape) * Profile::words());
  const auto logical_machines =
      carve<LogicalMachines::LogicalMachine>(rest, attempt.topology.most_logical_machines() + 1);
  const auto logical_of_domain = carve<std::uint32_t>(rest, attempt.topology.domains());
  const auto cells = carve<Cell>(rest, cell_count(budget_bytes));
  const auto cell_pages = carve<CellTable::Page>(rest, cells.size() / CellTable::batch);
  memory::Heap& heap = memory::Heap::create(rest);
  return *new (domain)
      Domain{.attempt = attempt,
             .index = index,
             .space = attempt.space_of(index),
             .clock = clock,
             .signals = signals,
             .region = zeroed,
             .heap = heap,
             .kinds = kinds,
             .profiles = profiles,
             .logical_machines = LogicalMachines(attempt.topology, logical_machines, logical_of_domain),
             .cells = CellTable(cells, cell_pages),
             .scheduler = Scheduler(threads, shape.nodes, signals),
             .budget = Budget(budget_bytes, *domain)};
}

void Domain::fail(std::string_view message) {
  int untouched = 0;
  if (!failure_state.compare_exchange_strong(untouched, 1)) return;
  message.copy(failure.data(), failure.size() - 1);
  failure_state.store(2, std::memory_order_release);
  signals.wake_agent();
}

std::int64_t Domain::total(Tally WorkerState::*tally) const {
  std::int64_t sum = 0;
  for (const WorkerState& thread : scheduler.threads()) sum += (thread.*tally).get();
  return sum;
}

}  // namespace troth::runtime
