#include "runtime/budget/disk_worker.hpp"

#include "runtime/promise/cold_window.hpp"
#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

// In turnover: twice the budget has been set or read back since it was last used. No value of a stream that
// is merely held back gets so old.
constexpr std::uint32_t old_age = 128;
constexpr std::uint32_t old_age_step = 16;
// A newer value is about to be read, and goes only if the job would otherwise fail. Small values, which
// cannot be evicted, might take its room for good.
constexpr std::uint32_t young_age = 8;

// A sixteenth of a smaller one is so little room that only a job which reads much back makes do with it.
constexpr std::size_t roomy_budget_bytes = std::size_t{256} << 20;

// After a search that found nothing, it rests for this long, or this many times what the search took.
constexpr Duration least_rest = std::chrono::milliseconds(2);
constexpr int rest_in_searches = 4;
// If nobody has asked, each such rest is twice as long as the last, up to this.
constexpr Duration longest_rest = std::chrono::milliseconds(200);

// A recall that does not fit waits this long for running tasks to end, since they may be polling for it.
constexpr std::chrono::seconds longest_recall_wait{30};
// A peer's read may itself be waiting for the recall, if the two values share a buffer.
constexpr std::chrono::seconds longest_wait_for_readers{1};

std::size_t less_or_zero(std::size_t from, std::size_t amount) { return from - std::min(from, amount); }

}  // namespace

// The first search to end may have begun before the request.
bool RoomRequest::ask(std::size_t bytes) {
  Store& store = domain_.store;
  if (store.futile_searches.load() - searches_ >= 2) return false;
  if (bytes > store.wanted_bytes.load()) {
    raise_to(store.wanted_bytes, bytes);
    domain_.signals.wake_agent();
  }
  return true;
}

DiskWorker::~DiskWorker() {
  while (store_.is_busy.load()) domain_.clock.sleep(least_rest);
}

// Under this, tasks allocate as if memory were plentiful.
std::size_t DiskWorker::low_level() const { return budget_.tight() - budget_.limit() / 32 * 3; }

void DiskWorker::follow_budget() {
  const std::size_t limit = budget_.limit();
  if (store_.wanted_bytes.load(relaxed) != 0)
    wanted_bytes_ = std::max(wanted_bytes_, store_.wanted_bytes.exchange(0));
  const std::size_t firm = budget_.firm();
  const std::uint32_t yielded = budget_.yielded();
  const bool stands_still = std::exchange(yielded_, yielded) < yielded;
  // Each stall raises the ceiling. A job that has no allowance may have a few, and yet fit.
  const bool stalls =
      budget_.ceiling() > std::max(budget_.tight(), allowance_bytes_ != 0 ? 0 : limit / 8 * 7);
  const bool loop_fills = budget_.ceiling_is_raised() && budget_.blocked_tasks() != 0 && firm > limit / 8 * 7;
  const bool overflows = firm + (wanted_bytes_ != 0 ? budget_.reserved() + wanted_bytes_ : 0) > limit;

  const std::uint64_t cold = store_.cold_bytes.load(relaxed);
  const std::uint64_t most = cold + cold / 4 + limit;
  if (stands_still || stalls || loop_fills || overflows) {
    allowance_bytes_ = most;
  } else {
    const bool is_over = cold == 0 && firm < limit / 2 && budget_.held_tasks() == 0;
    if (is_over && budget_.relies_on_eviction()) budget_.rely_on_eviction(false);
    allowance_bytes_ = is_over || allowance_bytes_ == 0 ? 0 : std::clamp(allowance_bytes_, cold, most);
  }
}

DiskWorker::Order DiskWorker::order() const {
  const std::size_t limit = budget_.limit();
  const std::size_t level = budget_.firm() + budget_.reserved();
  const bool is_high = level > low_level() + limit / 32;
  const std::size_t allowed = less_or_zero(allowance_bytes_, store_.cold_bytes.load(relaxed));
  if (allowed >= limit / 16) {
    const std::size_t fitting = std::min(budget_.level_for_held(), less_or_zero(limit, wanted_bytes_));
    if (is_high || level > fitting)
      return {std::clamp(less_or_zero(level, std::min(low_level(), fitting)), limit / 32, allowed),
              wanted_bytes_ != 0 ? 0 : young_age};
  }
  if (is_high && store_.turnover.load(relaxed) - searched_for_old_at_ >= old_age_step)
    return {level - low_level(), old_age};
  return {};
}

void DiskWorker::tend(ThreadContext& context, Instant now) {
  deadline_ = Instant::max();
  if (store_.is_busy.load() || store_.is_damaged.load()) return;
  // Workers pass by here often, and the budget's counters are in other cores' caches.
  if (now < next_look_ && !store_.is_used.load(relaxed) && budget_.held_tasks() == 0 &&
      wanted_bytes_ + store_.wanted_bytes.load(relaxed) == 0 && !budget_.ceiling_is_raised())
    return;
  next_look_ = now + least_rest;
  follow_budget();
  reads_back_ = reads_back_ && store_.is_used.load(relaxed);
  const std::size_t recalls = store_.recall_count.load();
  const bool is_awaited = recalls != 0 || wanted_bytes_ != 0;
  if (!is_awaited && !reads_back_ &&
      (now < idles_until_ || (order().bytes == 0 && !BlockStore(context).is_sparse())))
    return;
  if (now < rests_until_ && recalls == recalls_.size()) {
    if (is_awaited) deadline_ = rests_until_;
    return;
  }
  store_.is_busy.store(true);
  in_background_([this] {
    work();
    store_.is_busy.store(false);
  });
}

void DiskWorker::work() {
  ThreadContext context(domain_);
  BlockStore blocks(context);
  for (bool goes_on = true; goes_on && !domain_.has_failed() && !store_.is_damaged.load();) {
    const Instant began = domain_.clock.now();
    follow_budget();
    goes_on = serve_recall(context);
    if (began >= rests_until_) {
      const bool has_task = order().bytes != 0 || wanted_bytes_ != 0 || blocks.is_sparse();
      const bool has_freed = evict(context) || (blocks.is_sparse() && blocks.compact());
      goes_on = goes_on || has_freed;
      const Instant now = domain_.clock.now();
      if ((has_task && !has_freed) || (!goes_on && !recalls_.empty()))
        rests_until_ = now + std::max(least_rest, rest_in_searches * (now - began));
      if (has_task)
        idle_time_ = has_freed ? Duration{} : std::clamp(2 * idle_time_, least_rest, longest_rest);
      if (has_task) idles_until_ = now + idle_time_;
    }
    // Held tasks may have room now, and answers wait to be sent.
    if (goes_on) domain_.signals.wake_agent();
    goes_on = goes_on || read_back(context);
  }
}

bool DiskWorker::evict(ThreadContext& context) {
  const Order wanted = order();
  const bool was_asked = std::exchange(wanted_bytes_, 0) != 0;
  const Evictor::Outcome outcome =
      wanted.bytes != 0 ? evictor_.evict(context, wanted.bytes, wanted.least_age) : Evictor::Outcome::futile;
  if (outcome == Evictor::Outcome::evicted) {
    const bool reads_much = allowance_bytes_ != 0 && store_.read_bytes.load(relaxed) > budget_.limit() / 2;
    // With peers, the rest of the budget is for copies.
    const bool relies = domain_.alone() && (reads_much || budget_.limit() >= roomy_budget_bytes);
    if (budget_.firm() <= budget_.tight()) budget_.rely_on_eviction(relies);
    return true;
  }
  if (wanted.bytes != 0 && wanted.least_age != old_age && budget_.relies_on_eviction())
    budget_.rely_on_eviction(false);
  if (wanted.least_age == old_age) searched_for_old_at_ = store_.turnover.load(relaxed);
  if (was_asked && outcome == Evictor::Outcome::futile) store_.futile_searches.fetch_add(1);
  return false;
}

bool DiskWorker::serve_recall(ThreadContext& context) {
  if (store_.recall_count.load() != recalls_.size()) {
    const std::lock_guard hold(store_.lock);
    for (const Recall& recall : store_.recalls.items()) recalls_.emplace(recall.priority, recall);
    store_.recalls.free(context);
  }
  if (recalls_.empty()) return false;
  const Recall recall = recalls_.begin()->second;
  const std::size_t bytes = cold_bytes_of(store_, std::array{recall.home->value});
  const std::size_t limit = budget_.limit();
  // What it reads back cannot be evicted until the peer has it.
  if (bytes > 1 && budget_.firm() + bytes > limit - limit / 16) {
    const Evictor::Outcome outcome = evictor_.evict(context, limit);
    if (outcome == Evictor::Outcome::evicted || serve_warm_recalls(context)) return true;
    const Instant now = domain_.clock.now();
    recalls_stuck_since_ = std::min(recalls_stuck_since_, now);
    if (outcome == Evictor::Outcome::must_wait && now - recalls_stuck_since_ < longest_wait_for_readers)
      return false;
    if (budget_.firm() + bytes > limit && !domain_.scheduler.is_at_rest(budget_.blocked_tasks()) &&
        now - recalls_stuck_since_ < longest_recall_wait)
      return false;
  }
  recalls_stuck_since_ = Instant::max();
  CopyCache(context).make_room(bytes);
  return serve(context, recalls_.begin());
}

// These need no room, and their readers keep their values from being evicted until they are served.
bool DiskWorker::serve_warm_recalls(ThreadContext& context) {
  const std::size_t before = recalls_.size();
  for (auto next = recalls_.begin(); next != recalls_.end();) {
    const auto recall = next++;
    if (cold_bytes_of(store_, std::array{recall->second.home->value}) <= 1 && !serve(context, recall)) break;
  }
  return recalls_.size() != before;
}

bool DiskWorker::serve(ThreadContext& context, Recalls::iterator recall) {
  if (!Evictor::open(context, *recall->second.home)) return false;
  answer_recall(context, recall->second);
  recalls_.erase(recall);
  store_.recall_count.fetch_sub(1);
  return true;
}

bool DiskWorker::read_back(ThreadContext& context) {
  const std::size_t room = less_or_zero(low_level(), budget_.used() + budget_.reserved());
  reads_back_ = reads_back_ && room != 0 && next_slot_ < domain_.cells.touched().size() &&
                !domain_.links.hurried.load();
  if (!reads_back_) return false;
  while (next_slot_ + 1 < domain_.cells.touched().size() && store_.resting[next_slot_].load(relaxed) == 0)
    ++next_slot_;
  return evictor_.read_back(context, next_slot_++, room);
}

}  // namespace troth::runtime
