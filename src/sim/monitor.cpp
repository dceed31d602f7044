#include "sim/monitor.hpp"

#include <xxhash.h>

#include "runtime/task/lingerers.hpp"

namespace troth::sim {
namespace {

using runtime::Cell;
using runtime::Parcel;
using runtime::Task;

constexpr std::size_t cells_for_each_step = 1024;

// Readers check every byte. This runs after each step, so it takes only the ends.
std::uint64_t hash_ends(const std::byte* bytes, std::size_t size, std::uint64_t seed) {
  const std::size_t part = std::min<std::size_t>(size, 16);
  return XXH3_64bits_withSeed(bytes + size - part, part, XXH3_64bits_withSeed(bytes, part, seed + size));
}

std::uint64_t fingerprint(Parcel& value) {
  std::uint64_t hash = hash_ends(value.body, value.body_bytes, 0);
  for (const runtime::Slice& slice : value.buffers()) hash = hash_ends(slice.data, slice.size, hash);
  for (const runtime::Handle& handle : value.handles()) {
    if (handle.cell != nullptr)
      hash = XXH3_64bits_withSeed(&handle.cell->address, sizeof(runtime::Address), hash);
  }
  return hash | 1;
}

bool has_handles(const Cell& cell) { return (cell.references.load() & ~runtime::linked_bit) != 0; }

void check_handles(Parcel& parcel) {
  for (const runtime::Handle& handle : parcel.handles()) {
    expect(handle.cell == nullptr || has_handles(*handle.cell),
           "G3: a task or value holds a promise that was freed");
  }
}

void check_waiters(const Cell& cell) {
  const std::uintptr_t state = cell.state.load();
  const bool awaited = state != 0 && state != runtime::set_state;
  expect(!awaited || !cell.away || cell.wanted.load(),
         "G2: a proxy has waiters, and nobody asked for its value");
}

void check_window(const runtime::Domain& domain, const Cell& cell) {
  if (cell.away || !cell.link.open || !cell.link.offered) return;
  const runtime::Window window = domain.windows[runtime::WindowId::at_home(cell.locator)];
  expect(cell.is_set() == (window[runtime::Field::waiting].load() == rma::closed_list),
         "G2: a promise is set, and its window still keeps other domains waiting");
}

bool has_all_inputs(Task& task) {
  if (task.coroutine != nullptr) return task.coroutine->waiter.cell->is_set();
  check_handles(*task.arguments);
  return std::ranges::all_of(task.waiters(),
                             [](const runtime::Waiter& waiter) { return waiter.cell->is_set(); });
}

}  // namespace

std::size_t Monitor::Hash::operator()(const Address& address) const {
  return XXH3_64bits(&address, sizeof address);
}

void Monitor::check_value(Cell& cell, Shadow& shadow) {
  if (!cell.is_set()) {
    if (std::exchange(shadow.fingerprint, 0) == 0 || cell.references.load() == 0) return;
    expect(cell.away, "G1: a promise lost its value at its home");
    ++probes_[Probe::evictions];
    return;
  }
  check_handles(*cell.value);
  if (!cell.away && cell.value_epoch.load() == 0) {
    return expect(cell.references.load() <= 1 && !cell.link.open &&
                      cell.value->references.load() <= (runtime::is_evictable(*cell.value) ? 2 : 1),
                  "G1: a value that another could read was taken to be updated in place");
  }
  if (runtime::is_cold(*cell.value)) return;
  const std::uint64_t seen = fingerprint(*cell.value);
  if (shadow.fingerprint == 0) {
    shadow.fingerprint = fingerprints_.emplace(cell.address, seen).first->second;
    expect(seen == shadow.fingerprint, "G1: two domains have different values for one promise");
  }
  expect(seen == shadow.fingerprint, "G1: a value changed after it was set");
}

void Monitor::check_lifetime(const Cell& cell, Shadow& shadow) {
  const bool linked = cell.link.open;
  const bool reused = cell.address != shadow.address;
  if (shadow.shared_home && (reused || !linked) && running_) freed_.insert(shadow.address);
  if (reused) shadow = {cell.address};
  shadow.shared_home = linked && !cell.away && running_;
  expect(!linked || !has_handles(cell) || !freed_.contains(cell.address),
         "G3: a domain has a handle to a promise that its home has freed");
}

void Monitor::check(const Machine& machine) {
  const runtime::Domain& domain = machine.domain();
  Watch& watch = watches_[domain.index];
  if (machine.half_way() || domain.failure_state.load() != 0 || domain.store.is_damaged.load()) return;
  if (watch.steps_to_skip-- > 0) return;
  const std::span<Cell> cells = domain.cells.touched();
  watch.shadows.resize(cells.size());
  watch.steps_to_skip = cells.size() / cells_for_each_step * 16;

  boost::container::small_vector<const Task*, 16> running;
  for (const auto& worker : machine.workers()) {
    if (worker->running() != nullptr) running.push_back(worker->running());
    if (worker->successor() == nullptr) continue;
    running.push_back(worker->successor());
    expect(worker->thread().state.load() == runtime::WorkerState::running,
           "G2: an idle worker has kept a ready task");
  }
  running_ = running_ || (!running.empty() && !domain.links.restoring.load());

  if (domain.budget.held_tasks() != 0) ++probes_[Probe::steps_with_held_tasks];
  if (domain.budget.blocked_tasks() != 0) ++probes_[Probe::steps_with_blocked_tasks];

  std::size_t runnable = 0;
  for (std::size_t slot = 0; slot < cells.size(); ++slot) {
    Cell& cell = cells[slot];
    if (cell.generation == 0) continue;
    check_lifetime(cell, watch.shadows[slot]);
    check_value(cell, watch.shadows[slot]);
    check_waiters(cell);
    check_window(domain, cell);
    const bool waits = cell.producer != nullptr && std::ranges::count(running, cell.producer) == 0;
    if (waits && !is_withheld(domain, cell.producer->spec) && cell.producer->letter == 0 &&
        !awaits_lingerer(domain, *cell.producer) && has_all_inputs(*cell.producer))
      ++runnable;
  }
  expect(runnable <= domain.scheduler.ready_tasks() + domain.budget.held_tasks(),
         "G2: a task still waits although its promises are set");
  expect(
      !domain.scheduler.all_asleep() || domain.scheduler.ready_tasks() == 0 || domain.scheduler.is_paused(),
      "G2: a task is ready and every worker sleeps");
}

}  // namespace troth::sim
