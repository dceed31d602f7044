#include "runtime/domain/domain.hpp"

#include <sys/mman.h>

#include <memory>

#include "runtime/domain/names.hpp"
#include "runtime/domain/profile.hpp"
#include "runtime/domain/routes.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t page = 4096;
// Each end of the heap and of the cells may take a huge page that is hardly used, and that nothing counts. A
// budget this large has room for those four in the 32nd by which resident memory may pass it.
constexpr std::size_t least_budget_for_huge_pages = 32 * (4 * memory::huge_page_bytes);

std::size_t cell_count(std::size_t budget_bytes) {
  return std::min<std::size_t>(budget_bytes / sizeof(Cell) + (1U << 16),
                               UINT32_MAX - 2 * Windows::most_leased);
}

std::size_t thread_count(Topology::Shape shape) {
  return std::size_t{shape.nodes} * shape.workers + Scheduler::other_threads;
}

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

void Attempt::add_lingerers(DomainIndex domain, std::span<const launch::Lingerer> more) {
  for (const launch::Lingerer& each : more)
    lingerers.insert(std::ranges::upper_bound(lingerers, each.name, {}, &Lingerer::name), {each, domain});
}

std::size_t Domain::mapping_bytes(std::size_t budget_bytes, Topology::Shape shape, std::uint32_t domains) {
  // The heap has slack beyond the budget, so that the budget's clear error comes before a full heap.
  const std::size_t heap_bytes = 2 * budget_bytes + (std::size_t{256} << 20);
  const std::size_t cells = cell_count(budget_bytes);
  return heap_bytes + cells * (sizeof(Cell) + sizeof(std::uintptr_t)) +
         thread_count(shape) *
             (sizeof(WorkerState) + sizeof(rma::Port) + Profile::words() * sizeof(OwnCount)) +
         Windows::words_for(domains, cells) * sizeof(Window::Word);
}

Domain& Domain::create(std::span<std::byte> zeroed, const Attempt& attempt, DomainIndex index,
                       std::size_t budget_bytes, const Clock& clock, Signals& signals) {
  const Topology::Shape shape = attempt.topology.shape(index);
  if (budget_bytes < least_budget_for_huge_pages) madvise(zeroed.data(), zeroed.size(), MADV_NOHUGEPAGE);
  std::span<std::byte> rest = zeroed;
  Domain* const domain = carve<Domain>(rest, 1).data();
  const auto threads = construct<WorkerState>(rest, thread_count(shape));
  const auto kinds = construct<KindRecord>(rest, task_kinds().size());
  const auto profiles = carve<OwnCount>(rest, thread_count(shape) * Profile::words());
  const auto logical_machines =
      carve<LogicalMachines::LogicalMachine>(rest, attempt.topology.most_logical_machines() + 1);
  const auto logical_of_domain = carve<std::uint32_t>(rest, attempt.topology.domains());
  const std::uint32_t peers = attempt.topology.domains() == 1 ? 0 : attempt.topology.domains();
  const auto bindings = carve<std::atomic<std::uint32_t>>(rest, peers != 0 ? Bindings::words : 0);
  const auto ports = construct<rma::Port>(rest, threads.size() + 1);
  const auto owed = construct<OwedReleases>(rest, peers != 0 ? threads.size() : 0);
  const auto transits = construct<Transit>(rest, threads.size());
  const auto unclaimed = carve<std::atomic<std::uint64_t>>(rest, peers);
  const auto ungranted = carve<std::atomic<std::uint64_t>>(rest, peers);
  const auto unclaimed_spawns = carve<std::atomic<std::uint64_t>>(rest, peers);
  const auto leases = carve<Windows::Lease>(rest, peers);
  // A restore makes proxies even in a domain that is alone.
  const auto dropped_copies = carve<std::atomic<CacheSize::Past>>(rest, CacheSize::remembered);
  Routes* const routes = peers != 0 ? carve<Routes>(rest, 1).data() : nullptr;
  const auto relays =
      carve<Window::Word>(rest, peers != 0 ? Windows::relay_windows * Windows::relay_words : 0);
  const auto cells = carve<Cell>(rest, cell_count(budget_bytes));
  const auto cell_pages = carve<CellTable::Page>(rest, cells.size() / CellTable::batch);
  const auto resting = carve<std::atomic<std::uintptr_t>>(rest, cells.size());
  madvise(resting.data(), resting.size_bytes(), MADV_NOHUGEPAGE);
  // The windows of homes come last, since most of them are never touched.
  const std::size_t home_words = Windows::words_for(attempt.topology.domains(), cells.size());
  const std::size_t heap_bytes = (rest.size() - home_words * sizeof(Window::Word)) / page * page;
  const std::span homes(reinterpret_cast<Window::Word*>(rest.subspan(heap_bytes).data()), home_words);
  memory::Heap& heap = memory::Heap::create(rest.first(heap_bytes));
  return *new (domain) Domain{
      .attempt = attempt,
      .index = index,
      .space = attempt.space_of(index),
      .clock = clock,
      .signals = signals,
      .region = zeroed,
      .heap = heap,
      .kinds = kinds,
      .routes = routes,
      .profiles = profiles,
      .logical_machines = LogicalMachines(attempt.topology, logical_machines, logical_of_domain),
      .bindings = Bindings(bindings),
      .cells = CellTable(cells, cell_pages),
      .scheduler = Scheduler(threads, shape.nodes, signals),
      .budget = Budget(budget_bytes, *domain),
      .store = {.resting = resting},
      .windows = Windows(index, homes, relays, leases),
      .links = {.index = LinkIndex(cells.data()), .owed = owed, .cache_size = CacheSize(dropped_copies)},
      .uplink = {.ports = ports,
                 .transits = transits,
                 .unclaimed = unclaimed,
                 .ungranted = ungranted,
                 .unclaimed_spawns = unclaimed_spawns}};
}

void Domain::fail(std::string_view message) {
  int untouched = 0;
  if (!failure_state.compare_exchange_strong(untouched, 1)) return;
  message.copy(failure.data(), failure.size() - 1);
  failure_state.store(2, std::memory_order_release);
  signals.wake_agent();
}

std::int64_t Domain::total(OwnCount WorkerState::*tally) const {
  std::int64_t sum = 0;
  for (const WorkerState& thread : scheduler.threads()) sum += (thread.*tally).get();
  return sum;
}

}  // namespace troth::runtime
