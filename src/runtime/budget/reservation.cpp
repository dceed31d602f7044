#include "runtime/budget/reservation.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/budget/disk_worker.hpp"
#include "runtime/budget/lock_waiters.hpp"
#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

using Use = Need::Use;

// How long an allocation that cannot fit waits while nothing else in the domain runs.
constexpr std::chrono::seconds longest_standstill{1};
constexpr std::chrono::microseconds nap{200};
constexpr std::chrono::milliseconds lock_interval{400};

bool ships(Task& task) {
  const auto is_foreign_promise = [](const Handle& handle) {
    return handle.role == Role::promise && handle.cell != nullptr && handle.cell->away;
  };
  return task.present_result().away ||
         (task.arguments != nullptr && std::ranges::any_of(task.arguments->handles(), is_foreign_promise));
}

// What the task's end will free: its arguments, and the inputs that nothing else refers to.
std::size_t freed_bytes(Task& task) {
  if (task.arguments == nullptr) return 0;
  std::size_t bytes = 0;
  const ParcelLock hold(*task.arguments);
  for (const Slice& slice : task.arguments->buffers()) {
    // One reference is the parcel's, and a running task has decoded another.
    if (slice.owner != nullptr && slice.owner->references.load(std::memory_order_relaxed) <= 2)
      bytes += slice.size;
  }
  for (const Waiter& waiter : task.waiters()) {
    const Cell& cell = *waiter.cell;
    if (!cell.away && (cell.references.load(std::memory_order_relaxed) & ~linked_bit) == 1) {
      bytes += cell.value_bytes.load(std::memory_order_relaxed);
    }
  }
  const Parcel& arguments = *task.arguments;
  return bytes + arguments.body_bytes + notable_table_bytes(arguments.handle_count, arguments.buffer_count);
}

Use use_of(const Domain& domain, Task& task, std::size_t output_bytes) {
  if (output_bytes < Reservation::least_foreseen_bytes) return Use::consume;
  if (output_bytes >= Budget::notable_bytes &&
      (ships(task) || domain.kinds[task.spec.kind].ships_arguments.load(std::memory_order_relaxed)))
    return Use::ship;
  return output_bytes <= freed_bytes(task) ? Use::consume : Use::produce;
}

// Marks the workers that wait for a lock of a blocked task's, which only seem to run.
class LockWatch {
 public:
  // If it `is_likely` that there are some, it looks at once, and then less and less often.
  LockWatch(const Domain& domain, WorkerState& own, bool is_likely)
      : clock_(domain.clock),
        own_(own),
        since_(clock_.now()),
        gap_(is_likely ? Duration(nap) : lock_interval) {}
  ~LockWatch() { mark({}); }
  LockWatch(const LockWatch&) = delete;
  LockWatch& operator=(const LockWatch&) = delete;

  void tend() {
    if (clock_.now() - looked_at_ < gap_) return;
    mark(find_lock_waiters());
    looked_at_ = clock_.now();
    gap_ = std::min<Duration>(2 * gap_, lock_interval);
  }
  [[nodiscard]] bool found_any() const { return !waiters_.empty(); }

 private:
  void mark(std::vector<WorkerState*> waiters) {
    own_.locks_out_since.store(waiters.empty() ? Instant::max() : since_);
    for (WorkerState* const before : waiters_) {
      if (std::ranges::count(waiters, before) == 0) before->locked_out.store(false);
    }
    for (WorkerState* const waiter : waiters) waiter->locked_out.store(true);
    waiters_ = std::move(waiters);
  }

  const Clock& clock_;
  WorkerState& own_;
  const Instant since_;
  Instant looked_at_ = since_;
  Duration gap_;
  std::vector<WorkerState*> waiters_;
};

// Gives up when memory has neither been freed nor had a chance to be for too long.
class Patience {
 public:
  explicit Patience(Domain& domain) : domain_(domain), since_(domain.clock.now()), room_(domain) {}

  void renew() {
    since_ = domain_.clock.now();
    room_.renew();
  }
  // It also asks for values to be evicted, if `bytes` do not fit.
  bool has_run_out(std::size_t bytes) {
    const std::size_t used = domain_.budget.used();
    const Instant now = domain_.clock.now();
    const auto runs = [](const WorkerState& thread) {
      return thread.state.load() == WorkerState::running && !thread.locked_out.load();
    };
    const bool has_hope = used < least_used_ || std::ranges::any_of(domain_.scheduler.worker_threads(), runs);
    if (has_hope) renew();
    // Housekeeping takes a few bytes and gives them back again and again, which frees nothing.
    if (has_hope || used >= least_used_ + Budget::notable_bytes) least_used_ = used;
    return !room_.ask(bytes) && now - since_ > longest_standstill;
  }

 private:
  const Domain& domain_;
  Instant since_;
  RoomRequest room_;
  std::size_t least_used_ = 0;
};

}  // namespace

std::size_t absent_input_bytes(Domain& domain, Task& task) {
  std::size_t bytes = cold_bytes_of(domain.store, task);
  boost::unordered_flat_set<std::uint64_t> counted;  // values and buffers that several inputs may share
  for (const Waiter& waiter : task.awaited()) {
    const Cell& cell = *waiter.cell;
    if (!cell.away || cell.value_bytes.load(std::memory_order_relaxed) == 0) continue;
    const LinkDetails* const details = cell.link.details.load(std::memory_order_acquire);
    if (details == nullptr) {
      bytes += cell.value_bytes.load(std::memory_order_relaxed);
      continue;
    }
    const LinkDetails& link = *details;
    const std::size_t own = link.own_bytes();
    if (own >= least_named_bytes && !counted.insert(hash_of(cell.address)).second) continue;
    const std::size_t lacked = std::min<std::size_t>(own, link.lacked_bytes.load(std::memory_order_relaxed));
    const bool is_new =
        lacked == 0 || counted.insert(link.lacked_name.load(std::memory_order_relaxed)).second;
    bytes += is_new ? own : own - lacked;
  }
  return bytes;
}

bool Reservation::request(Task& task, Need need) {
  if (!domain_.budget.request(context_, task, need)) return false;
  unspent_bytes_ = std::exchange(task.reserved_bytes, 0);
  return true;
}

bool Reservation::may_take_unasked(Need need) const {
  return domain_.budget.is_plentiful(need) ||
         domain_.budget.may_pass_held_tasks(need.bytes * domain_.scheduler.workers());
}

// A task that waits inside an allocation keeps its inputs. So in a job that evicts, those whose needs are
// unknown pin only a little between them.
bool Reservation::may_try(Task& task) {
  if (!domain_.store.is_used.load(relaxed) || task.coroutine != nullptr || task.pins_on_wake ||
      task.reserved_bytes != 0 || task.spec.kind == forward_kind)
    return true;
  const std::size_t limit = domain_.budget.limit();
  if (domain_.budget.firm() + domain_.store.cold_bytes.load(relaxed) <= limit / 4 * 3) return true;
  KindRecord& kind = domain_.kinds[task.spec.kind];
  std::size_t bytes = task.arguments->total_bytes;
  for (std::size_t index = 0; const Waiter& input : task.waiters()) {
    const void* first = nullptr;
    kind.trial_inputs.at(index++ % kind.trial_inputs.size()).compare_exchange_strong(first, input.cell);
    if (first != input.cell) bytes += input.cell->value_bytes.load(relaxed);
  }
  if (bytes * domain_.scheduler.workers() <= limit / 8) return true;
  const std::size_t others = kind.trial_bytes.fetch_add(bytes);
  return others == 0 || others + bytes <= limit / 8 || request(task, {Use::trial, 0});
}

bool Reservation::admit(Task& task) {
  const Budget& budget = domain_.budget;
  if (task.spec.kind == paced_kind_) {
    if (task.reserved_bytes == 0 && !budget.fits(batch_of_spawns)) return request(task, batch_of_spawns);
    paced_kind_ = no_kind;
  }
  if (task.reserved_bytes != 0) {
    unspent_bytes_ = std::exchange(task.reserved_bytes, 0);
    return true;
  }
  const std::size_t expected = expected_bytes(task);
  const bool is_small = expected < Budget::notable_bytes;
  if (is_small && (expected < least_foreseen_bytes || !budget.is_half_full())) return true;
  if (budget.is_plentiful({is_small ? Use::produce : Use::ship, expected})) return true;
  const Use use = use_of(domain_, task, expected);
  if (is_small && use == Use::consume) return true;
  const bool trickles = is_small || !domain_.kinds[task.spec.kind].asks.load(std::memory_order_relaxed);
  return request(task, {use == Use::produce && trickles ? Use::trickle : use, expected});
}

bool Reservation::admit_again(Task& task) {
  give_back();
  const std::size_t expected = expected_bytes(task);
  return request(task, {use_of(domain_, task, expected), absent_input_bytes(domain_, task) + expected});
}

bool Reservation::falls_short(Task& task) const {
  return unspent_bytes_ <
         std::min<std::size_t>(absent_input_bytes(domain_, task) + expected_bytes(task), UINT32_MAX);
}

void Reservation::spend_on_inputs(Task& task) {
  const std::size_t bytes = std::min(absent_input_bytes(domain_, task), unspent_bytes_);
  unspent_bytes_ -= bytes;
  spent_bytes_ += bytes;
  // The rest may have been for an input that another reader has read back since.
  const std::size_t surplus = unspent_bytes_ - std::min(unspent_bytes_, expected_bytes(task));
  unspent_bytes_ -= surplus;
  if (surplus != 0) domain_.budget.give_back(surplus);
}

bool Reservation::read_back(Task& task) {
  Budget& budget = domain_.budget;
  const std::size_t bytes = cold_bytes_of(domain_.store, task);
  if (bytes == 0) return false;
  if (task.pins_on_wake ? falls_short(task) : bytes > 1 && !may_take_unasked({Use::consume, bytes}))
    return false;
  if (task.pins_on_wake && !domain_.alone()) CopyCache(context_).make_room(0);
  BlockStore store(context_);
  bool complete = true;
  for (Waiter& waiter : task.awaited()) {
    const Cell& cell = *waiter.cell;
    Parcel*& value = task.value_for(waiter);
    if (value == nullptr && !cell.away && cell.is_set() &&
        (!is_evictable(*cell.value) || store.pin(*cell.value)))
      value = cell.value;
    complete = complete && value != nullptr;
  }
  if (complete && task.arguments != nullptr && is_evictable(*task.arguments) && store.pin(*task.arguments)) {
    pin_arguments(domain_, task);
    context_.release(*task.arguments);
  }
  // The heap counts them now.
  const std::size_t landed =
      std::min(unspent_bytes_, bytes - std::min(bytes, cold_bytes_of(domain_.store, task)));
  unspent_bytes_ -= landed;
  if (landed != 0) budget.give_back(landed);
  // Other readers may be held for room for the same bytes, which might not fit twice. Beside so long a read,
  // a look at all costs little.
  if (bytes >= budget.limit() / 16 && budget.held_tasks() != 0) {
    budget.force([&](Task& held, Use) {
      if (held.pins_on_wake && !held.blocked.load(relaxed)) {
        const std::size_t need =
            std::max<std::size_t>(absent_input_bytes(domain_, held) + expected_bytes(held), 1);
        held.reserved_bytes = static_cast<std::uint32_t>(std::min<std::size_t>(held.reserved_bytes, need));
      }
      return false;
    });
  }
  return complete;
}

bool Reservation::read_back_to_send(Task& task) {
  unspent_bytes_ = std::exchange(task.reserved_bytes, 0);
  const Need need{Use::ship, 1 + cold_bytes_of(domain_.store, std::array{task.arguments})};
  if (unspent_bytes_ == 0 && !request(task, need)) return false;
  const bool is_pinned = BlockStore(context_).pin(*task.arguments);
  give_back();
  return is_pinned;
}

void Reservation::give_back() {
  const std::size_t bytes = std::exchange(unspent_bytes_, 0) + std::exchange(spent_bytes_, 0);
  if (bytes != 0) domain_.budget.give_back(bytes);
}

void Reservation::settle(std::uint32_t kind) {
  give_back();
  if (allocated_bytes_ == 0) learn(kind);
}

// The record is shared by all workers, so it changes only when it is well off.
void Reservation::learn(std::uint32_t kind) {
  std::atomic<std::uint32_t>& seen = domain_.kinds[kind].output_bytes;
  const std::size_t before = seen.load(std::memory_order_relaxed);
  if (allocated_bytes_ > before) {
    seen.store(static_cast<std::uint32_t>(std::min<std::size_t>(allocated_bytes_, UINT32_MAX)),
               std::memory_order_relaxed);
  } else if (allocated_bytes_ < before / 8) {
    seen.store(static_cast<std::uint32_t>(before - before / 8), std::memory_order_relaxed);
  }
}

std::size_t Reservation::unasked_bytes(Parcel& value) {
  if (value.total_bytes < Budget::notable_bytes) return value.total_bytes;
  std::size_t bytes = value.body_bytes < Budget::notable_bytes ? value.body_bytes : 0;
  for (const Slice& slice : value.buffers()) bytes += slice.size < Budget::notable_bytes ? slice.size : 0;
  return bytes >= least_foreseen_bytes ? bytes : 0;
}

void Reservation::foresee(const Task& task, std::size_t bytes) {
  if (bytes == 0) return;
  allocated_bytes_ += bytes;
  learn(task.spec.kind);
}

// A long loop drops most of them as it goes, so they count only up to a point.
void Reservation::foresee_tiny_values(const Task& task) {
  const std::size_t bytes = std::exchange(tiny_bytes_, 0);
  if (allocated_bytes_ < domain_.budget.limit() / 16) foresee(task, bytes);
}

void Reservation::spend(Task& task, std::size_t bytes, bool is_table) {
  Budget& budget = domain_.budget;
  std::atomic<bool>& asks = domain_.kinds[task.spec.kind].asks;
  if (!is_table && !asks.load(std::memory_order_relaxed)) asks.store(true, std::memory_order_relaxed);
  if (bytes > budget.limit()) context_.run_out(bytes);
  foresee(task, bytes);
  if (spent_bytes_ != 0) budget.give_back(std::exchange(spent_bytes_, 0));
  if (bytes > unspent_bytes_ && may_take_unasked({Use::ship, bytes})) return;

  if (bytes > unspent_bytes_ || budget.firm() + bytes > budget.limit()) {
    domain_.cells.return_free_pages();
    budget.limit_resident_heap();
    const Use use = use_of(domain_, task, allocated_bytes_);
    block(task, {is_table && use == Use::produce ? Use::trickle : use, bytes});
  }
  spent_bytes_ = std::min(bytes, unspent_bytes_);
  unspent_bytes_ -= spent_bytes_;
  if (budget.used() + bytes > budget.limit()) await_eviction(bytes);
}

void Reservation::await_credit(Task& task) {
  const Need need{Use::send, 1};
  if (!domain_.budget.fits(need)) block(task, need);
}

void Reservation::claim_spawns(Task& task, Peer to) {
  const std::size_t bytes = std::exchange(small_shipments_, 0) * Budget::small_task_bytes;
  domain_.budget.note_shipped(bytes);
  domain_.uplink.unclaimed_spawns[to].fetch_add(bytes);
  domain_.uplink.spawns_are_due.store(true);
  await_credit(task);
}

// Promises that were there before are no reason to hold a task, so each look adds at most one batch of them.
bool Reservation::promises_pile_up(bool has_room) {
  constexpr std::int64_t batch = spawns_at_once;
  const std::int64_t many =
      std::max(static_cast<std::int64_t>(domain_.budget.limit() / 32 / Budget::small_task_bytes), 2 * batch);
  const auto now = static_cast<std::int64_t>(domain_.cells.cells_in_use());
  const std::int64_t growth = std::min(now - std::exchange(promises_, now), batch);
  pile_ = std::clamp<std::int64_t>(pile_ + growth, 0, has_room ? many - batch / 2 : many);
  return pile_ == many;
}

void Reservation::pace_spawns(Task& task, std::uint32_t children) {
  const Budget& budget = domain_.budget;
  const bool has_many = children >= spawns_at_once;
  const bool is_loop = has_many && spawns_ - spawns_at_await_ >= spawns_at_once;
  if (!has_many && !budget.is_flooded()) return void(pile_ = 0);
  const bool has_room = budget.fits(batch_of_spawns);
  if (is_loop) {
    pile_ = 0;
  } else if (!promises_pile_up(has_room)) {
    return;
  }
  if (!has_many) {
    // It may hold a lock that the others want, so the next of its kind waits instead.
    paced_kind_ = task.spec.kind;
  } else if (!has_room && !out_of_patience_) {
    block(task, batch_of_spawns);
  }
}

void Reservation::reserve_ahead(Task& task) {
  // That allocation may never come, so it must not be what fails the job.
  const bool could_fit = domain_.budget.firm() + 2 * locked_bytes_ <= domain_.budget.limit();
  if (unspent_bytes_ < locked_bytes_ && could_fit) block(task, {Use::produce, locked_bytes_});
}

void Reservation::await_transport() const {
  while (domain_.budget.is_backlogged() && !domain_.has_failed() && !domain_.uplink.sealed.load())
    domain_.clock.sleep(nap);
}

void Reservation::block(Task& task, Need need) {
  Budget& budget = domain_.budget;
  give_back();
  task.blocked.store(true, std::memory_order_relaxed);
  if (request(task, need)) return task.blocked.store(false, std::memory_order_relaxed);

  Scheduler& scheduler = domain_.scheduler;
  WorkerState& own = scheduler.threads()[thread_];
  own.awaits_credit.store(need.use == Use::send);
  scheduler.block(thread_);
  context_.trim();
  const bool sends = need.use == Use::send;
  const std::uint32_t yielded = budget.yielded();
  const int spawners = spawns_ != spawns_before_ && need.use != Use::spawn ? 1 : 0;
  budget.count_blocked_spawners(spawners);
  const auto has_room = [&] { return budget.firm() + budget.reserved() + need.bytes <= budget.limit(); };
  const auto go_on_if = [&](const auto& condition) {
    budget.force([&](const Task& held, Use) {
      const bool goes = &held == &task && condition();
      if (goes) own.state.store(WorkerState::running);
      return goes;
    });
  };
  // This worker's coroutines wait for the task's end, and may be the consumers. A loop would take all the
  // room of those that run elsewhere, so it goes on for their sake only when the stall breaker says so.
  const bool may_end_soon =
      !sends && need.use != Use::spawn && allocated_bytes_ <= need.bytes + budget.limit() / 16;
  LockWatch locks(domain_, own, locked_bytes_ != 0);
  for (Patience patience(domain_); task.blocked.load(std::memory_order_acquire);) {
    domain_.clock.sleep(nap);
    locks.tend();
    // Only the stall breaker can tell that no credit will come.
    if (sends || !scheduler.is_starved(thread_)) {
      patience.renew();
      if (may_end_soon && scheduler.has_bound_task(thread_)) go_on_if(has_room);
      continue;
    }
    // The ready tasks may be the consumers, so a worker must get to them. The lock lets only one go.
    const bool hopeless = !has_room() && patience.has_run_out(need.bytes);
    out_of_patience_ = hopeless;
    go_on_if([&] { return scheduler.is_starved(thread_) && (hopeless || has_room()); });
  }
  own.state.store(WorkerState::running);
  budget.count_blocked_spawners(-spawners);
  const bool may_hold_a_lock = locks.found_any() || (budget.yielded() > yielded && need.use != Use::spawn);
  if (may_hold_a_lock && !sends) locked_bytes_ = need.bytes;
  unspent_bytes_ = std::exchange(task.reserved_bytes, 0);
}

void Reservation::await_eviction(std::size_t bytes) {
  const Budget& budget = domain_.budget;
  WorkerState& own = domain_.scheduler.threads()[thread_];
  context_.trim();
  domain_.scheduler.block(thread_);
  bool hopeless = false;
  LockWatch locks(domain_, own, false);
  for (Patience patience(domain_); !hopeless && budget.used() + bytes > budget.limit();) {
    domain_.clock.sleep(nap);
    locks.tend();
    hopeless = patience.has_run_out(bytes);
    if (hopeless && domain_.cut.keeps_memory.load()) {
      domain_.cut.unaffordable.store(true);
      domain_.signals.wake_agent();
      patience.renew();
      hopeless = false;
    }
  }
  own.state.store(WorkerState::running);
  if (hopeless) context_.run_out(budget.used() + bytes);
}

}  // namespace troth::runtime
