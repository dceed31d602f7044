#include "runtime/domain/budget.hpp"

#include <fmt/format.h>

#include "launch/launch.hpp"
#include "runtime/domain/domain.hpp"

namespace troth::runtime {
namespace {

using Use = Need::Use;

// A producer leaves room for this many values of its own size: a consumer's two inputs and its output.
constexpr std::size_t spare_values = 3;
// A task that passes one which needs this many times as much is no sign that the other's turn will come.
constexpr std::size_t least_lead = 4;
// Holding more would unfold a wide recursion breadth first.
constexpr std::size_t most_held_spawners = 256;
// So many more unfinished tasks than ever since small producers were first held, and they are piling up.
constexpr std::int64_t pile_step = 64;
// Free memory that may stay resident beside a full budget, however small that is.
constexpr std::size_t least_slack_bytes = std::size_t{2} << 20;
// Free pages leave this much of the budget to the program's own, or a sixteenth if that is less.
constexpr std::size_t most_program_bytes = std::size_t{4} << 20;
constexpr std::size_t least_room_each_worker = std::size_t{1} << 20;
// The stack and malloc arena of a worker, and of a thread that helps it to save. The first few are the
// program's.
constexpr std::size_t worker_bytes = 256 << 10;
constexpr std::uint32_t uncounted_workers = 4;
// Of a standstill, which is about a minute. The first task may be long, or have been dropped.
constexpr std::uint32_t steps_for_a_trial = 7;
constexpr std::size_t backlog_step = 64 << 10;
// More would keep no link busier.
constexpr std::size_t most_backlog_bytes = std::size_t{256} << 20;

constexpr double mebibyte = 1 << 20;

std::string why_not_evicted(const Domain& domain) {
  const Disk* const disk = domain.attempt.disk.get();
  if (disk != nullptr && disk->is_in_memory())
    return fmt::format(". No value was evicted, since {} is itself in memory", disk->place());
  const double cold = static_cast<double>(domain.store.cold_bytes.load()) / mebibyte;
  if (const std::uint64_t lacked = domain.store.lacked_disk_bytes.load(); disk != nullptr && lacked != 0) {
    return fmt::format(
        ". Another {:.1f} MiB is on the disk, and {} has no room for more: the job needs at least {:.1f} MiB "
        "free "
        "there",
        cold, disk->place(), static_cast<double>(lacked + launch::spare_disk_bytes) / mebibyte);
  }
  if (cold == 0) return "";
  return fmt::format(". Another {:.1f} MiB is on the disk, and the rest is in use or in pieces under 2 KiB",
                     cold);
}

}  // namespace

std::size_t Budget::beside_heap() const {
  return domain_.cells.resident_bytes() + beside_bytes_.load(relaxed);
}

void Budget::count_threads() {
  const std::size_t counted = std::max(domain_.scheduler.workers(), uncounted_workers) - uncounted_workers;
  threads_bytes_ = std::min(counted * worker_bytes, limit_ / 16);
  count_lingering(0);
}

std::size_t Budget::used() const {
  return domain_.heap.used_bytes() + beside_heap() + domain_.windows.resident_bytes() +
         stranded_.load(std::memory_order_relaxed) + backlog_.load(std::memory_order_relaxed);
}

std::size_t Budget::resident_limit() const {
  const std::size_t live = domain_.heap.used_bytes() + beside_heap();
  return std::max(limit_ - std::min(limit_ / 16, most_program_bytes),
                  std::min(live, limit_) + std::max(limit_ / 32, least_slack_bytes));
}

bool Budget::has_excess_pages() const {
  return stranded_.load(std::memory_order_relaxed) != 0 ||
         domain_.heap.resident_bytes() + beside_heap() > resident_limit();
}

void Budget::limit_resident_heap() {
  domain_.heap.set_resident_limit(resident_limit() - std::min(beside_heap() + decoded_bytes(), limit_));
}

void Budget::reclaim() {
  memory::Heap& heap = domain_.heap;
  domain_.cells.return_free_pages();
  limit_resident_heap();
  heap.return_free_pages();
  const std::size_t resident = heap.resident_bytes();
  // Holes of less than a page cannot go back. If they are many, they are charged like live data.
  const std::size_t tolerated = heap.used_bytes() + std::max(limit_ / 8, 2 * least_slack_bytes);
  const bool over = resident + beside_heap() > resident_limit();
  stranded_.store(over ? resident - std::min(resident, tolerated) : 0, std::memory_order_relaxed);
}

std::size_t Budget::firm() const {
  const std::size_t all = used();
  const std::size_t copies = copies_.load(std::memory_order_relaxed);
  return all - std::min(all, copies - std::min(copies, relayed_.load(std::memory_order_relaxed)));
}

void Budget::count_unfinished(std::int64_t tasks) {
  const bool many = tasks > static_cast<std::int64_t>(limit_ / 8 / small_task_bytes);
  const bool half_full = firm() > limit_ / 2;
  if (half_full != is_half_full()) half_full_.store(half_full, std::memory_order_relaxed);
  const bool flooded = many && half_full;
  if (flooded != is_flooded()) flooded_.store(flooded, std::memory_order_relaxed);
  const bool swamped = many && !domain_.alone();
  if (swamped != is_swamped()) swamped_.store(swamped, std::memory_order_relaxed);
}

void Budget::count_backlog(std::size_t bytes) {
  // In steps, since every worker reads this line.
  bytes = bytes / backlog_step * backlog_step;
  if (bytes != backlog_.load(std::memory_order_relaxed)) backlog_.store(bytes, std::memory_order_relaxed);
  // A queued chain may keep thirty times its own size in the heap, so less is allowed when that is filling.
  const bool backlogged = bytes > std::min(limit_ / (used() > limit_ / 2 ? 512 : 32), most_backlog_bytes);
  if (backlogged != is_backlogged()) backlogged_.store(backlogged, std::memory_order_relaxed);
}

void Budget::fail(std::size_t needed_bytes) {
  const WithoutTraps without_traps;
  failed_.store(domain_.failure_state.load() == 0 || has_failed());
  const bool has_stuck = std::ranges::any_of(
      domain_.scheduler.worker_threads(), [](const WorkerState& thread) { return thread.bound.size() != 0; });
  const char* const remedy = has_stuck
                                 ? ", or spawn coroutines with {.any_worker = true}, since some were ready "
                                   "but could resume only on a worker that was busy"
                                 : "";
  domain_.fail(fmt::format(
      "out of memory: live data needs {} bytes ({:.1f} MiB), and the budget is {} bytes ({:.1f} MiB); "
      "raise --memory or add machines{}{}",
      needed_bytes, static_cast<double>(needed_bytes) / mebibyte, limit_,
      static_cast<double>(limit_) / mebibyte, remedy, why_not_evicted(domain_)));
}

// The windows of up to eight senders fit between a home's ceiling and its limit, with half to spare.
std::size_t Budget::shipping_window() const {
  return limit_ / 8 / std::clamp(domain_.attempt.topology.domains() - 1, 1U, 8U);
}

// The same for all of a home's peers, however many they are.
std::size_t Budget::pushing_window() const {
  return limit_ / 8 / std::max(domain_.attempt.topology.domains() - 1, 1U);
}

bool Budget::has_room_for_copy(std::size_t bytes) const {
  return used() + reserved() + bytes <= copy_ceiling();
}

bool Budget::is_plentiful(Need need) const {
  const std::size_t all = need.bytes * (domain_.scheduler.workers() + spare_values);
  return held_tasks() == 0 && used() + reserved() + all <= tight() &&
         (need.use != Use::ship || shipped() + all <= shipping_window());
}

bool Budget::fits(Need need) const {
  if (need.use == Use::trial) return true;
  if (need.use == Use::send) return shipped() <= shipping_window();
  const std::size_t promised = reserved();
  const std::size_t after = firm() + promised + need.bytes;
  const bool fits_alone = promised == 0 && after <= limit_;
  if (need.use == Use::consume) return after <= copy_ceiling() || fits_alone;
  if (need.use == Use::spawn) return after <= spawn_ceiling();
  const bool is_only_one = fits_alone && after - need.bytes <= limit_ / 8;
  if (need.use == Use::trickle) return after <= trickle_ceiling() || is_only_one;
  if (need.use == Use::ship) {
    const std::size_t owed = shipped() + promised;
    if (owed != 0 && owed + need.bytes > shipping_window()) return false;
  }
  return leaves_room(need.bytes, yielded_to_all()) || is_only_one;
}

bool Budget::leaves_room(std::size_t bytes, std::uint32_t steps) const {
  const std::size_t after = firm() + reserved() + bytes;
  const std::size_t spare = spare_values * bytes * (steps_to_limit - steps) / steps_to_limit;
  return after <= ceiling_after(steps) && after + spare <= limit_;
}

std::size_t Budget::level_for_held() {
  std::size_t level = limit_;
  if (held_tasks() == 0) return level;
  const std::lock_guard hold(lock_);
  for (const Use use : {Use::consume, Use::produce, Use::ship}) {
    const TaskHeap& held = held_.at(static_cast<std::size_t>(use));
    if (held.size() == 0) continue;
    const std::size_t bytes = held.at(0).reserved_bytes;
    const std::size_t spare = std::max(limit_ - tight(), use == Use::consume ? 0 : spare_values * bytes);
    level = std::min(level, limit_ - std::min(limit_, bytes + spare));
  }
  return level;
}

// Small values must not take all the room that appears from an earlier large one, unless tasks pile up.
bool Budget::has_turn(const Task& task, Use use) const {
  if (use == Use::trial) {
    const KindRecord& kind = domain_.kinds[task.spec.kind];
    const bool is_foreseen = kind.output_bytes.load(std::memory_order_relaxed) >= notable_bytes;
    return kind.has_ended.load(std::memory_order_relaxed) ||
           yielded() >= (is_foreseen ? 1 : steps_for_a_trial);
  }
  if (use != Use::trickle || trickle_floor_.load(std::memory_order_relaxed) > ceiling()) return true;
  return std::ranges::none_of(std::array{Use::produce, Use::ship}, [&](Use large) {
    const TaskHeap& held = held_.at(static_cast<std::size_t>(large));
    if (held.size() == 0 || (held.at(0).blocked.load() && blocked_spawners_.load() != 0)) return false;
    const TaskSpec& first = held.at(0).spec;
    return std::tie(first.priority, first.ordinal) < std::tie(task.spec.priority, task.spec.ordinal);
  });
}

bool Budget::request(ThreadContext& context, Task& task, Need need) {
  // Inputs that are fetched again take their room much later, and so always reserve it.
  if (!task.pins_on_wake && need.use < Use::send && is_plentiful(need)) return true;
  task.reserved_bytes = static_cast<std::uint32_t>(std::min<std::size_t>(need.bytes, UINT32_MAX));
  TaskHeap& held = held_.at(static_cast<std::size_t>(need.use));
  const std::lock_guard hold(lock_);
  lower_trickle_floor();
  const bool are_enough_held = need.use == Use::spawn && !task.blocked.load(std::memory_order_relaxed) &&
                               held.size() >= most_held_spawners;
  // Newcomers queue behind held tasks, so that the order of spawning decides.
  const bool passes = task.blocked.load(std::memory_order_relaxed) &&
                      (need.use == Use::produce || need.use == Use::consume || fits(need)) &&
                      may_pass_held_tasks(need.bytes);
  if ((held.size() == 0 && fits(need) && has_turn(task, need.use)) || are_enough_held || passes) {
    reserved_.fetch_add(task.reserved_bytes, std::memory_order_relaxed);
    return true;
  }
  held.push(context, task, domain_.kinds[task.spec.kind].present_priority(task.spec), task.spec.ordinal);
  held_count_.fetch_add(1, std::memory_order_relaxed);
  if (task.blocked.load(std::memory_order_relaxed)) blocked_count_.fetch_add(1);
  return false;
}

Task* Budget::let_go(TaskHeap& held, std::size_t index) {
  Task& task = held.remove(index);
  if (&held == &held_.at(static_cast<std::size_t>(Use::trial)))
    domain_.kinds[task.spec.kind].trial_bytes.store(0);
  held_count_.fetch_sub(1, std::memory_order_relaxed);
  reserved_.fetch_add(task.reserved_bytes, std::memory_order_relaxed);
  if (!task.blocked.load(std::memory_order_relaxed)) return &task;
  blocked_count_.fetch_sub(1);
  // Release: from here on the task is its worker's again.
  task.blocked.store(false, std::memory_order_release);
  return nullptr;
}

Task* Budget::resume() {
  if (!lock_.try_lock()) return nullptr;
  const std::lock_guard hold(lock_, std::adopt_lock);
  lower_trickle_floor();
  for (const Use use :
       {Use::trial, Use::consume, Use::send, Use::ship, Use::spawn, Use::produce, Use::trickle}) {
    TaskHeap& held = held_.at(static_cast<std::size_t>(use));
    if (held.size() == 0 || !fits({use, held.at(0).reserved_bytes}) || !has_turn(held.at(0), use)) continue;
    const auto is_passed = [own = std::size_t{held.at(0).reserved_bytes}](const TaskHeap& queue) {
      for (std::size_t index = 0; index < std::min<std::size_t>(queue.size(), 2); ++index) {
        if (queue.at(index).reserved_bytes > least_lead * own) return true;
      }
      return false;
    };
    if (std::ranges::none_of(held_, is_passed)) note_advance();
    return let_go(held, 0);
  }
  return nullptr;
}

Task* Budget::force(const std::function<bool(Task&, Use)>& choose) {
  const std::lock_guard hold(lock_);
  TaskHeap* from = nullptr;
  std::size_t chosen = 0;
  for (TaskHeap& held : held_) {
    for (std::size_t index = 0; index < held.size(); ++index) {
      if (!choose(held.at(index), static_cast<Use>(&held - held_.data()))) continue;
      from = &held;
      chosen = index;
    }
  }
  if (from == nullptr) return nullptr;
  note_advance();
  return let_go(*from, chosen);
}

std::vector<Task*> Budget::force_all(const std::function<bool(Task&)>& picks) {
  const std::lock_guard hold(lock_);
  std::vector<Task*> tasks;
  for (TaskHeap& held : held_) {
    // A removal may move an earlier task to its place.
    for (std::size_t index = held.size(); index-- > 0;) {
      while (index < held.size() && picks(held.at(index))) tasks.push_back(let_go(held, index));
    }
  }
  return tasks;
}

// A step less, for the tasks that have been spawned to run in.
std::size_t Budget::spawn_ceiling() const {
  const std::size_t level =
      ceiling_after(std::max(yielded_to_all(), std::min(yielded(), steps_to_limit / 2 + 1)));
  return level - (raised(level, 1) - level);
}

std::size_t Budget::trickle_ceiling() const {
  const std::size_t floor = trickle_floor_.load(std::memory_order_relaxed);
  const std::uint32_t lead = floor > ceiling() || blocked_spawners_.load() != 0 ? 2 : 0;
  return raised(std::max(floor, ceiling()), std::min(lead + yielded(), steps_to_limit - 1));
}

// Requires: lock_. It comes before each admission, or small values would take the room of a passing large
// one.
void Budget::lower_trickle_floor() {
  const std::size_t floor = trickle_floor_.load(std::memory_order_relaxed);
  if (const std::size_t level = floor != 0 ? firm() : 0; level < floor)
    trickle_floor_.store(level > tight() ? level : 0, std::memory_order_relaxed);
}

void Budget::follow_trickle(std::int64_t unfinished) {
  const std::lock_guard hold(lock_);
  lower_trickle_floor();
  const bool any_held = held_.at(static_cast<std::size_t>(Use::trickle)).size() != 0;
  const std::size_t level = std::min(firm(), limit_);
  const std::size_t floor = trickle_floor_.load(std::memory_order_relaxed);
  // What merely comes and goes, like a consumer's output, must not let them further each time.
  const bool rises =
      any_held && (floor == 0 || unfinished > least_pile_) && level > raised(trickle_ceiling(), 1);
  if (rises || !any_held) least_pile_ = unfinished + pile_step;
  if (rises) trickle_floor_.store(level, std::memory_order_relaxed);
}

bool Budget::yield() {
  if (yielded() == steps_to_limit) return false;
  yielded_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

void Budget::rely_on_eviction(bool relies) {
  const std::size_t room = std::max(limit_ / 16, domain_.scheduler.workers() * least_room_each_worker);
  tight_.store(relies && room < limit_ / 4 ? limit_ - room : limit_ / 4 * 3, std::memory_order_relaxed);
  restore_ceiling();
}

void Budget::raise_ceiling(std::size_t level, std::size_t spare_bytes) {
  level = std::clamp(level, ceiling_after(0), limit_);
  ceiling_.store(level + (limit_ - std::min(limit_, level + spare_bytes)) / 4, std::memory_order_relaxed);
}

}  // namespace troth::runtime
