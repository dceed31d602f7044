#include "runtime/job/stall_breaker.hpp"

#include <bit>
#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_demands = 256;
constexpr std::uint32_t highs_until_raise = 8;
// Live data grows if at least one part in this many of what a forced task was to take has stayed.
constexpr std::uint64_t least_kept_share = 8;
// A lack's low half is what the first reader that cannot run lacks. Each that can run before it takes off a
// step.
constexpr std::uint64_t unread = UINT32_MAX;
constexpr std::uint64_t step = std::uint64_t{1} << 32;
constexpr std::uint64_t most_steps = 16;
constexpr std::uint64_t no_steps = 4 * most_steps * step;

// The lack of a task that shares its input with a few others, and writes at most this many times its share.
constexpr std::uint64_t lack_of_a_sharer = 1;
constexpr std::size_t most_growth = 16;
// A kind's predicted size falls only once its tasks write this many times less.
constexpr std::size_t most_unevenness = 8;

// A lack, the reader's priority and its ordinal, and then the address that it waits for.
using Demand = std::array<std::uint64_t, 5>;
// A Rank, a domain, and the bytes that it needs.
using Offer = std::array<std::uint64_t, 6>;

std::uint64_t urgency_of(std::int64_t priority) {
  return static_cast<std::uint64_t>(priority) ^ std::uint64_t{1} << 63;
}
std::array<std::uint64_t, 2> words_of(const Address& address) {
  return std::bit_cast<std::array<std::uint64_t, 2>>(address);
}

// The waiting task that lacks the fewest values. Requires: the cell cannot be set meanwhile.
Task* readiest_reader(const Cell& cell) {
  Task* best = nullptr;
  for (const Waiter* waiter = Cell::waiters_in(cell.state.load()); waiter != nullptr; waiter = waiter->next) {
    Task* const task = waiter->task;
    if (best == nullptr || task->missing.load() < best->missing.load()) best = task;
  }
  return best;
}

std::size_t expected_bytes(const Domain& domain, const Task& task) {
  return domain.kinds[task.spec.kind].output_bytes.load(std::memory_order_relaxed);
}

// What a task is for: the first promise that it was given, or else its result.
const Cell& output_of(const Task& task) {
  for (const Handle& handle : task.arguments != nullptr ? task.arguments->handles() : std::span<Handle>()) {
    if (handle.role == Role::promise && handle.cell != nullptr) return *handle.cell;
  }
  return *task.result;
}

// It is the only reader here of a notable value that has come, and that makes up for its output. A tree's
// terms may be uneven, so less will do for a task that may feed another of its kind.
bool is_a_join(const Domain& domain, Task& task) {
  const Task* const next = readiest_reader(output_of(task));
  const bool may_recur =
      next == nullptr || next->spec.kind == task.spec.kind || next->spec.kind == forward_kind;
  const std::size_t least =
      std::max(Budget::notable_bytes, expected_bytes(domain, task) / (may_recur ? most_unevenness : 1));
  return task.coroutine == nullptr && std::ranges::any_of(task.waiters(), [&](const Waiter& input) {
           return input.cell->value_bytes.load(std::memory_order_relaxed) >= least &&
                  (input.cell->references.load(std::memory_order_relaxed) & ~linked_bit) == 1;
         });
}

template <class Record>
std::vector<Record> records_in(const Words& words) {
  std::vector<Record> records;
  for (ByteReader in(std::as_bytes(std::span(words))); !in.rest().empty();)
    records.push_back(in.get<Record>());
  return records;
}

Words best_of(std::vector<Demand> demands) {
  const auto end = demands.begin() + static_cast<std::ptrdiff_t>(std::min(demands.size(), most_demands));
  std::ranges::partial_sort(demands, end);
  Words words;
  for (const Demand& demand : std::span(demands.begin(), end))
    words.insert(words.end(), demand.begin(), demand.end());
  return words;
}

// Its part of what will be freed once all the readers of its inputs have run.
std::size_t share_of_inputs(Task& task) {
  if (task.arguments == nullptr) return 0;
  std::size_t bytes = 0;
  const ParcelLock hold(*task.arguments);
  for (const Slice& slice : task.arguments->buffers()) {
    if (slice.owner != nullptr) bytes += slice.size / slice.owner->references.load(std::memory_order_relaxed);
  }
  for (const Waiter& waiter : task.waiters()) {
    const Cell& cell = *waiter.cell;
    const std::uint32_t readers = cell.references.load(std::memory_order_relaxed) & ~linked_bit;
    if (!cell.away) bytes += cell.value_bytes.load(std::memory_order_relaxed) / readers;
  }
  return bytes;
}

// The worker that is blocked inside the task, or null.
const WorkerState* blocked_in(const Domain& domain, const Task& task) {
  if (!task.blocked.load()) return nullptr;
  for (const WorkerState& thread : domain.scheduler.worker_threads()) {
    if (thread.task.load(std::memory_order_relaxed) == &task && thread.state.load() == WorkerState::blocked)
      return &thread;
  }
  return nullptr;
}

// What the task is known to need. Before it has started, its output is only a guess.
std::size_t certain_bytes(Domain& domain, Task& task) {
  if (task.blocked.load()) return task.reserved_bytes;
  return task.pins_on_wake ? absent_input_bytes(domain, task) : 0;
}

}  // namespace

StallBreaker::StallBreaker(Worker& context, Waves& waves, Pulls& pulls, std::function<bool()> is_idle)
    : domain_(context.domain()),
      context_(context),
      waves_(waves),
      pulls_(pulls),
      is_idle_(std::move(is_idle)) {
  // Handles that linger keep memory at their homes, which this job cannot afford.
  waves_.on(Inquiry::demand, {[this](const Words&) {
                                CopyCache(context_).hurry();
                                demanded_.clear();
                              },
                              [this] { return demand(); }});
  waves_.on(Inquiry::offer, {[this](const Words& question) {
                               for (const Demand& each : records_in<Demand>(question)) {
                                 demanded_.emplace(std::array{each[3], each[4]}, each[0]);
                               }
                             },
                             [this] { return offer(); }});
  waves_.on(Inquiry::force, {.begin = [this](const Words& question) {
              force(question.at(0) == domain_.index, question.at(1) != 0, question.at(2));
            }});
  waves_.on(Inquiry::evict,
            {.answer = [this] { return Answer{{awaits_room(domain_.budget.limit() / 2) ? 1U : 0U}}; }});
}

void StallBreaker::evict(const std::function<void(bool)>& done) {
  waves_.ask(Inquiry::evict, {}, [done](const Answer& answer) { done(answer.sums[0] != 0); });
}

void StallBreaker::start(const std::function<void()>& done) {
  const auto on_offers = [this, done](const Answer& offered) {
    const std::vector<Offer> offers = records_in<Offer>(offered.items);
    if (offers.empty()) return done();
    const Offer best = std::ranges::min(offers);
    // The loop would take the new room.
    const bool raises = best[1] != lack_of_a_sharer && should_raise(offered.sums[0]);
    last_forced_bytes_ = best[5];
    most_forced_bytes_ = std::max(most_forced_bytes_, last_forced_bytes_);
    waves_.ask(Inquiry::force, {best[4], raises ? 1U : 0U, most_forced_bytes_},
               [done](const Answer&) { done(); });
    if (raises) most_forced_bytes_ = 0;
  };
  waves_.ask(Inquiry::demand, {}, [this, on_offers](const Answer& demands) {
    waves_.ask(Inquiry::offer, best_of(records_in<Demand>(demands.items)), on_offers);
  });
}

// Only for promises that another domain might set. A local task's result shows its own readers.
Answer StallBreaker::demand() const {
  // A lock's waiter may yet wake by itself, and set a promise.
  if (domain_.alone() || !is_idle_() || domain_.scheduler.locked_out() != 0) return {};
  std::vector<Demand> demands;
  domain_.cells.each([&](const Cell& cell) {
    const Task* const reader = cell.producer == nullptr ? readiest_reader(cell) : nullptr;
    if (reader == nullptr) return;
    const auto [first, second] = words_of(cell.address);
    demands.push_back(
        {lack_after(cell), urgency_of(reader->spec.priority), reader->spec.ordinal, first, second});
  });
  return {.items = best_of(std::move(demands))};
}

std::uint64_t StallBreaker::lack_after(const Cell& output) const {
  std::uint64_t least = UINT64_MAX;
  const Cell* cell = &output;
  for (std::uint64_t steps = 0;; ++steps) {
    if (const auto found = demanded_.find(words_of(cell->address)); found != demanded_.end())
      least = std::min(least, found->second - steps * step);
    Task* const reader = readiest_reader(*cell);
    const std::uint64_t lacks = reader != nullptr ? reader->missing.load() : unread;
    if (lacks != 1 || steps == most_steps) return std::min(least, no_steps - steps * step + lacks);
    // A reduction goes by its priorities from here. To follow its longest runs would fill a few domains.
    if (is_a_join(domain_, *reader)) return std::min(least, no_steps - (steps + 1) * step + lacks);
    cell = &output_of(*reader);
  }
}

std::uint64_t StallBreaker::lack_after(Task& task) const {
  std::uint64_t least = lack_after(*task.result);
  for (const Handle& handle : task.arguments != nullptr ? task.arguments->handles() : std::span<Handle>()) {
    if (handle.role == Role::promise && handle.cell != nullptr)
      least = std::min(least, lack_after(*handle.cell));
  }
  return least;
}

StallBreaker::Rank StallBreaker::rank(const Pulls::Landing& landing) const {
  const Budget& budget = domain_.budget;
  return {budget.firm() + landing.bytes > budget.limit() ? 1U : 0U,
          landing.task != nullptr ? lack_after(*landing.task) : lack_after(*landing.cell),
          urgency_of(landing.priority), landing.task != nullptr ? landing.task->spec.ordinal : 0};
}

StallBreaker::Rank StallBreaker::rank(Task& task, Need::Use use) const {
  std::uint64_t lacks = use == Need::Use::consume ? 0 : lack_after(task);
  // A send takes no room that its receiver does not give, and frees a worker that a better task may need.
  if (use == Need::Use::send) lacks = std::min(lacks, no_steps + 1);
  const Budget& budget = domain_.budget;
  // It takes nothing yet, but the task that it waits for may have to go on first.
  if (use == Need::Use::trial && budget.blocked_tasks() != 0) lacks = std::max(lacks, no_steps + unread);
  // A blocked loop seems to let its result's reader run, but only makes more for its own readers.
  if (budget.blocked_tasks() != 0 && lacks != 0) {
    const std::size_t output = expected_bytes(domain_, task);
    const std::size_t share = share_of_inputs(task);
    if (share >= Budget::notable_bytes && output <= share * (lacks < no_steps ? most_growth : 1))
      lacks = lack_of_a_sharer;
  }
  // The coroutines that wait for its worker may be the consumers.
  const WorkerState* const worker = blocked_in(domain_, task);
  if (worker != nullptr && worker->bound.size() != 0) lacks = std::min(lacks, lack_of_a_sharer + 1);
  bool too_large = budget.firm() + certain_bytes(domain_, task) > budget.limit();
  if (!too_large && budget.firm() + task.reserved_bytes > budget.limit()) {
    // That is only a guess. To find out may block a worker, which is better than making what nobody can read.
    too_large = lacks >= no_steps || budget.blocked_tasks() + 1 >= domain_.scheduler.workers();
    if (!too_large) lacks = no_steps;
  }
  // The consumers may be among those that wait for its lock. If it is not known whose that is, all take
  // turns.
  if (const Instant since = worker != nullptr ? worker->locks_out_since.load() : Instant::max();
      since != Instant::max())
    return {too_large ? 1U : 0U, 0, 0, static_cast<std::uint64_t>(since.time_since_epoch().count())};
  return {too_large ? 1U : 0U, lacks, urgency_of(task.spec.priority), task.spec.ordinal};
}

std::optional<StallBreaker::Rank> StallBreaker::choose(
    const std::function<bool(const Rank&, Need, bool)>& may_go) {
  offered_ = nullptr;
  offered_landing_.reset();
  largest_need_bytes_ = 0;
  std::optional<Rank> best;
  const auto is_best = [&](const Rank& own, Need need, bool blocked) {
    largest_need_bytes_ = std::max(largest_need_bytes_, need.bytes);
    if ((best && own >= *best) || !may_go(own, need, blocked)) return false;
    best = own;
    offered_bytes_ = need.bytes;
    return true;
  };
  domain_.budget.force([&](Task& task, Need::Use use) {
    if (is_best(rank(task, use), {use, task.reserved_bytes}, task.blocked.load())) offered_ = &task;
    return false;
  });
  pulls_.each_deferred([&](const Pulls::Landing& landing) {
    if (is_best(rank(landing), {Need::Use::produce, landing.bytes}, false)) offered_landing_ = landing;
  });
  return best;
}

Answer StallBreaker::offer() {
  Budget& budget = domain_.budget;
  if (budget.held_tasks() + domain_.uplink.deferred() != 0) budget.reclaim();
  // The threads of a domain with room keep their caches, which grow with these very waves.
  Answer answer{{budget.is_short() ? budget.firm() : 0}};
  const bool is_idle = is_idle_();
  const auto best = choose([&](const Rank&, Need, bool) { return is_idle; });
  // The one that is needed may rank last only because it does not fit.
  if (best && !awaits_room(largest_need_bytes_))
    answer.items = {(*best)[0], (*best)[1], (*best)[2], (*best)[3], domain_.index, offered_bytes_};
  return answer;
}

// A blocked task may hold a lock. Any other deserves more than the rest only if it lets a reader run.
void StallBreaker::tend(Instant now) {
  if (!standstill_.tend(now)) return;
  const Budget& budget = domain_.budget;
  const bool evicts = !domain_.attempt.disk->is_in_memory() && domain_.store.lacked_disk_bytes.load() == 0;
  const auto may_go = [&](const Rank& own, Need need, bool blocked) {
    // What it makes can be evicted, if a slow task turns out to need the room.
    if (evicts && blocked && need.use == Need::Use::produce &&
        budget.firm() + budget.reserved() + need.bytes <= budget.limit() - budget.limit() / 16)
      return true;
    return standstill_.is_over() || ((blocked || own[1] < no_steps) && need.use < Need::Use::send &&
                                     domain_.budget.has_yielded_room_for(need.bytes));
  };
  choose(may_go) ? force_offered() : complete_a_gather();
  standstill_.looked(now);
}

// A reader whose small inputs are half of the budget need not wait for what a slow consumer might want, if it
// lacks only what held tasks make, and that and its own output fit.
void StallBreaker::complete_a_gather() {
  struct Lack {
    std::uint32_t values = 0;
    std::size_t bytes = 0;
  };
  Budget& budget = domain_.budget;
  const auto reader_of = [](Task& task) {
    return task.blocked.load() || task.pins_on_wake ? nullptr : readiest_reader(*task.result);
  };
  const auto deserves = [&](const Task& reader, const Lack& lack) {
    // A value's size leaves out the small values that its futures lead to.
    const std::size_t inputs = lack.bytes / lack.values * reader.input_count;
    // The producers have ended, and given back their own room, before the reader writes.
    const std::size_t producers = lack.values * Budget::small_task_bytes;
    const std::size_t more = lack.bytes - producers + std::max(producers, expected_bytes(domain_, reader));
    return inputs >= budget.limit() / 2 && budget.firm() + budget.reserved() + more <= budget.limit();
  };
  std::map<const Task*, Lack> lacks;
  const Task* gatherer = nullptr;
  budget.force([&](Task& task, Need::Use use) {
    Task* const reader = use == Need::Use::trickle ? reader_of(task) : nullptr;
    if (reader == nullptr || reader->coroutine != nullptr) return false;
    Lack& lack = lacks[reader];
    ++lack.values;
    lack.bytes += task.reserved_bytes + Budget::small_task_bytes;
    if (lack.values == reader->missing.load() && deserves(*reader, lack)) gatherer = reader;
    return false;
  });
  if (gatherer == nullptr) return;
  for (Task* const task : budget.force_all([&](Task& held) { return reader_of(held) == gatherer; }))
    context_.make_ready(*task);
}

void StallBreaker::force(bool chosen, bool raise, std::size_t spare_bytes) {
  Budget& budget = domain_.budget;
  budget.take_back();
  // The tasks that a full domain holds back may be those of its senders.
  const bool holds = budget.held_tasks() != 0 || budget.firm() > budget.limit() / 2;
  // The least, since a large value that is about to be freed must not leave its room to others.
  least_firm_bytes_ = holds ? std::min(least_firm_bytes_, budget.firm()) : SIZE_MAX;
  if (holds && (raise || !budget.ceiling_is_raised()))
    budget.raise_ceiling(std::exchange(least_firm_bytes_, SIZE_MAX), spare_bytes);
  if (chosen) force_offered();
}

// Whether values are being evicted so that this much will fit by the next stall.
bool StallBreaker::awaits_room(std::size_t bytes) {
  const Budget& budget = domain_.budget;
  const std::uint64_t events =
      budget.advances() + domain_.total(&WorkerState::finished) + domain_.store.evicted_bytes.load();
  if (std::exchange(events_at_request_, events) != events) room_.renew();
  return budget.firm() + bytes > budget.limit() && room_.ask(std::max<std::size_t>(bytes, 1));
}

bool StallBreaker::finds_room(std::size_t bytes) {
  Budget& budget = domain_.budget;
  const std::size_t needed = budget.firm() + bytes;
  if (needed > budget.limit() && !awaits_room(bytes)) budget.fail(needed);
  return needed <= budget.limit();
}

void StallBreaker::force_offered() {
  Budget& budget = domain_.budget;
  if (offered_landing_) {
    bool is_deferred = false;
    pulls_.each_deferred(
        [&](const Pulls::Landing& each) { is_deferred |= each.number == offered_landing_->number; });
    if (is_deferred && finds_room(offered_landing_->bytes)) pulls_.force(context_, offered_landing_->number);
    return;
  }
  Task* const task = budget.force([&](Task& held, Need::Use use) {
    return &held == offered_ && (use == Need::Use::send || finds_room(certain_bytes(domain_, held)));
  });
  if (task != nullptr) context_.make_ready(*task);
}

bool StallBreaker::should_raise(std::uint64_t firm_bytes) {
  const bool is_high = firm_bytes > highest_bytes_ + last_forced_bytes_ / least_kept_share;
  if (is_high) ++new_highs_;
  if (is_high || firm_bytes < highest_bytes_ / 8 * 7) highest_bytes_ = firm_bytes;
  if (++stalls_ == stalls_until_raise_) {
    stalls_until_raise_ *= 4;
  } else if (new_highs_ < highs_until_raise) {
    return false;
  }
  stalls_ = new_highs_ = 0;
  return true;
}

}  // namespace troth::runtime
