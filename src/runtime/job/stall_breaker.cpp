#include "runtime/job/stall_breaker.hpp"

#include <bit>
#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_demands = 256;
constexpr std::uint32_t highs_until_raise = 8;
constexpr std::uint64_t unread = UINT32_MAX;

// What a reader lacks, its priority and its ordinal, and then the address that it waits for.
using Demand = std::array<std::uint64_t, 5>;
// A Rank and a domain.
using Offer = std::array<std::uint64_t, 5>;

std::uint64_t urgency_of(const Task& task) {
  return static_cast<std::uint64_t>(task.spec.priority) ^ std::uint64_t{1} << 63;
}
std::array<std::uint64_t, 2> words_of(const Address& address) {
  return std::bit_cast<std::array<std::uint64_t, 2>>(address);
}

// The waiting task that lacks the fewest values. Requires: the cell cannot be set meanwhile.
const Task* readiest_reader(const Cell& cell) {
  const Task* best = nullptr;
  for (const Waiter* waiter = Cell::waiters_in(cell.state.load()); waiter != nullptr; waiter = waiter->next) {
    const Task* const task = waiter->task;
    if (task != nullptr && (best == nullptr || task->missing.load() < best->missing.load())) best = task;
  }
  return best;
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

// What the task is known to need. Before it has started, its output is only a guess.
std::size_t certain_bytes(Task& task) {
  if (task.blocked.load()) return task.reserved_bytes;
  return task.pins_on_wake ? foreign_input_bytes(task) : 0;
}

}  // namespace

StallBreaker::StallBreaker(Worker& context, Waves& waves, std::function<bool()> is_idle)
    : domain_(context.domain()), context_(context), waves_(waves), is_idle_(std::move(is_idle)) {
  // Handles that linger keep memory at their homes, which this job cannot afford.
  waves_.on(Inquiry::demand,
            {[this](const Words&) { CopyCache(context_).hurry(); }, [this] { return demand(); }});
  waves_.on(Inquiry::offer, {[this](const Words& question) {
                               demanded_.clear();
                               for (const Demand& each : records_in<Demand>(question)) {
                                 demanded_.emplace(std::array{each[3], each[4]}, each[0]);
                               }
                             },
                             [this] { return offer(); }});
  waves_.on(Inquiry::force, {.begin = [this](const Words& question) {
              force(question.at(0) == domain_.index, question.at(1) != 0);
            }});
}

void StallBreaker::start(const std::function<void()>& done) {
  const auto on_offers = [this, done](const Answer& offered) {
    const std::vector<Offer> offers = records_in<Offer>(offered.items);
    if (offers.empty()) return done();
    waves_.ask(Inquiry::force, {std::ranges::min(offers).back(), should_raise(offered.sums[0]) ? 1U : 0U},
               [done](const Answer&) { done(); });
  };
  waves_.ask(Inquiry::demand, {}, [this, on_offers](const Answer& demands) {
    waves_.ask(Inquiry::offer, best_of(records_in<Demand>(demands.items)), on_offers);
  });
}

// Only for promises that another domain might set. A local task's result shows its own readers.
Answer StallBreaker::demand() const {
  if (domain_.alone() || !is_idle_()) return {};
  std::vector<Demand> demands;
  domain_.cells.each([&](const Cell& cell) {
    const Task* const reader = cell.producer == nullptr ? readiest_reader(cell) : nullptr;
    if (reader == nullptr) return;
    const auto [first, second] = words_of(cell.address);
    demands.push_back({reader->missing.load(), urgency_of(*reader), reader->spec.ordinal, first, second});
  });
  return {.items = best_of(std::move(demands))};
}

StallBreaker::Rank StallBreaker::rank(Task& task, Need::Use use) const {
  std::uint64_t lacks = unread;
  const auto consider = [&](const Cell& output) {
    if (const Task* const reader = readiest_reader(output))
      lacks = std::min<std::uint64_t>(lacks, reader->missing.load());
    const auto found = demanded_.find(words_of(output.address));
    if (found != demanded_.end()) lacks = std::min(lacks, found->second);
  };
  consider(*task.result);
  for (const Handle& handle : task.arguments != nullptr ? task.arguments->handles() : std::span<Handle>()) {
    if (handle.role == Role::promise && handle.cell != nullptr) consider(*handle.cell);
  }
  if (use == Need::Use::consume) lacks = 0;
  const Budget& budget = domain_.budget;
  const bool too_large =
      budget.firm() + std::max<std::size_t>(certain_bytes(task), task.reserved_bytes) > budget.limit();
  return {too_large ? 1U : 0U, lacks, urgency_of(task), task.spec.ordinal};
}

Answer StallBreaker::offer() {
  Budget& budget = domain_.budget;
  if (budget.held_tasks() != 0) budget.reclaim();
  Answer answer{{budget.firm()}};
  offered_ = nullptr;
  if (!is_idle_()) return answer;
  Rank best{};
  budget.force([&](Task& task, Need::Use use) {
    if (const Rank own = rank(task, use); offered_ == nullptr || own < best) {
      best = own;
      offered_ = &task;
    }
    return false;
  });
  if (offered_ != nullptr) answer.items = {best[0], best[1], best[2], best[3], domain_.index};
  return answer;
}

void StallBreaker::force(bool chosen, bool raise) {
  Budget& budget = domain_.budget;
  // The tasks that a full domain holds back may be those of its senders.
  const bool holds = budget.held_tasks() != 0 || budget.firm() > budget.limit() / 2;
  if (holds && (raise || !budget.ceiling_is_raised())) budget.raise_ceiling();
  if (!chosen) return;
  Task* const task = budget.force([&](Task& held, Need::Use use) {
    if (&held != offered_) return false;
    if (use == Need::Use::send) return true;
    const std::size_t needed = budget.firm() + certain_bytes(held);
    if (needed > budget.limit()) budget.fail(needed);
    return needed <= budget.limit();
  });
  if (task != nullptr) context_.make_ready(*task);
}

bool StallBreaker::should_raise(std::uint64_t firm_bytes) {
  if (firm_bytes > highest_bytes_) ++new_highs_;
  if (firm_bytes > highest_bytes_ || firm_bytes < highest_bytes_ / 8 * 7) highest_bytes_ = firm_bytes;
  if (++stalls_ == stalls_until_raise_) {
    stalls_until_raise_ *= 4;
  } else if (new_highs_ < highs_until_raise) {
    return false;
  }
  stalls_ = new_highs_ = 0;
  return true;
}

}  // namespace troth::runtime
