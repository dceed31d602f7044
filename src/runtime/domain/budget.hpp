// Keeps a domain within its memory budget.
//
// Memory in use is either *firm* or a copy that the agent can evict. A task that needs a notable amount
// reserves it first. If there is no room the task is *held*: before it starts if its need can be foreseen,
// and otherwise *blocked* inside its allocation. Producers stop at a ceiling, which leaves the rest of the
// budget to the consumers that will free memory. Held tasks resume as room appears, in order of priority and
// then of spawning. If none appears, job/stall_breaker.hpp chooses one to run regardless, and
// standstill.hpp sees to jobs that never go quiet.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "runtime/domain/run_queue.hpp"

namespace troth::runtime {

struct Domain;

struct Need {
  enum class Use : std::uint8_t {
    consume,  // the task frees about as much when it ends
    produce,
    spawn,    // it produces tasks
    trickle,  // it produces only values that are too small to ask for; see Budget::follow_trickle()
    ship,     // it produces for a home in another domain; see budget/credit.hpp
    // These two take no room.
    send,   // it has made a value or a task's arguments for another domain, and needs only credit
    trial,  // it waits until a task of its kind has shown what it needs; see Reservation::may_try()
  };
  Use use = Use::produce;
  std::size_t bytes = 0;
};

class Budget {
 public:
  // Smaller allocations and outputs are not worth a look at the shared counters.
  static constexpr std::size_t notable_bytes = 4096;
  // Its record, its arguments and the cells of its result and of an input.
  static constexpr std::size_t small_task_bytes = 512;

  Budget(std::size_t limit_bytes, Domain& domain)
      : limit_(limit_bytes), domain_(domain), tight_(limit_ / 4 * 3), ceiling_(tight()) {}

  [[nodiscard]] std::size_t limit() const { return limit_; }
  [[nodiscard]] std::size_t used() const;
  [[nodiscard]] std::size_t firm() const;
  // The producers' usual ceiling. Beyond it, caches of every kind shrink.
  [[nodiscard]] std::size_t tight() const { return tight_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_short() const { return held_tasks() != 0 || used() > tight(); }
  [[nodiscard]] std::size_t ceiling() const { return ceiling_after(yielded_to_all()); }
  // Beyond this, copies are evicted.
  [[nodiscard]] std::size_t copy_ceiling() const { return (ceiling() + limit_) / 2; }
  [[nodiscard]] std::size_t reserved() const { return reserved_.load(std::memory_order_relaxed); }
  // Every worker could take this much at once, so none need reserve it.
  [[nodiscard]] bool is_plentiful(Need need) const;
  // For a task that has a worker. While eviction keeps making room, the queue of held tasks may never empty,
  // and to wait in it would only idle that worker.
  [[nodiscard]] bool may_pass_held_tasks(std::size_t bytes) const {
    return relies_on_eviction() && firm() + reserved() + bytes <= copy_ceiling();
  }
  [[nodiscard]] bool fits(Need need) const;
  // Whether the best of the held tasks may have this much. It is a little ahead of the others.
  [[nodiscard]] bool has_yielded_room_for(std::size_t bytes) const {
    return leaves_room(bytes, yielded_to_all() != 0 ? steps_to_limit : std::min(yielded(), 2U));
  }
  [[nodiscard]] bool is_under_ceiling_with(std::size_t bytes) const {
    return firm() + reserved() + bytes <= ceiling();
  }
  [[nodiscard]] bool has_room_for_copy(std::size_t bytes) const;
  // Whether a copy that has been sent already may land, now that others have been evicted for it.
  [[nodiscard]] bool has_room_for_arrival(std::size_t bytes) const {
    return used() + bytes <= (copy_ceiling() + limit_) / 2;
  }
  // The most that may be firm or reserved, if the first held task of each use is to have room.
  [[nodiscard]] std::size_t level_for_held();
  // Blocked tasks count as held too.
  [[nodiscard]] std::size_t held_tasks() const { return held_count_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::uint32_t blocked_tasks() const { return blocked_count_.load(); }
  // Unfinished tasks take so much of the budget that a recursion should go depth first, whatever its hints.
  [[nodiscard]] bool is_swamped() const { return swamped_.load(std::memory_order_relaxed); }
  // As of the last tick.
  [[nodiscard]] bool is_half_full() const { return half_full_.load(std::memory_order_relaxed); }
  // Swamped, and half of the budget is in use: no task should be less urgent than its parent.
  [[nodiscard]] bool is_flooded() const { return flooded_.load(std::memory_order_relaxed); }
  // So much waits to be sent that tasks should spawn no more for other domains.
  [[nodiscard]] bool is_backlogged() const { return backlogged_.load(std::memory_order_relaxed); }
  // Ends the job.
  void fail(std::size_t needed_bytes);
  [[nodiscard]] bool has_failed() const { return failed_.load(); }

  // For a domain whose workers are real threads, before they start.
  void count_threads();
  // Tells the heap how much it may keep resident, which shrinks as the table of cells grows.
  void limit_resident_heap();
  [[nodiscard]] bool has_excess_pages() const;
  // Gives free pages back to the system. It may take milliseconds.
  void reclaim();

  // Returns false, having kept the task, if there is no room. Either way, by the time that the task runs its
  // `reserved_bytes` are what it must give back.
  bool request(ThreadContext& context, Task& task, Need need);
  void give_back(std::size_t bytes) { reserved_.fetch_sub(bytes, std::memory_order_relaxed); }
  // These two return a task for the caller to queue, or null. A blocked task goes on by itself.
  // The first held task that has room.
  Task* resume();
  // `choose` sees each held task, and the last that it accepts is let go, with or without room.
  Task* force(const std::function<bool(Task&, Need::Use)>& choose);
  // Lets go all that `picks` accepts, and returns them to be queued. Requires: it accepts no blocked task.
  std::vector<Task*> force_all(const std::function<bool(Task&)>& picks);

  // Tasks that wait to allocate and have spawned others, which they may be waiting for.
  void count_blocked_spawners(int change) { blocked_spawners_.fetch_add(change); }

  // For the agent.
  void count_unfinished(std::int64_t tasks);
  // What the transport holds outside the heap, for chains that are unsent or unacknowledged.
  void count_backlog(std::size_t bytes);
  // What the processes of earlier attempts hold, for the tasks that linger in them.
  void count_lingering(std::size_t bytes) { beside_bytes_.store(threads_bytes_ + bytes, relaxed); }
  void count_copies(std::int64_t bytes) { copies_.fetch_add(bytes, std::memory_order_relaxed); }
  // Copies that a relay's windows keep, which evicting them would not free.
  void count_relayed(std::int64_t bytes) { relayed_.fetch_add(bytes, std::memory_order_relaxed); }
  [[nodiscard]] bool ceiling_is_raised() const { return ceiling_after(0) != tight(); }
  // To a quarter of the way from `level` to where only `spare_bytes` would be left.
  void raise_ceiling(std::size_t level, std::size_t spare_bytes);
  // How many steps have been taken from the ceiling to the limit; see standstill.hpp.
  [[nodiscard]] std::uint32_t yielded() const { return yielded_.load(std::memory_order_relaxed); }
  // Returns false if there is no step left.
  bool yield();
  void take_back() { yielded_.store(0, std::memory_order_relaxed); }
  // How often something that was held has gone on.
  [[nodiscard]] std::uint64_t advances() const { return advances_.load(std::memory_order_relaxed); }
  void note_advance() { advances_.fetch_add(1, std::memory_order_relaxed); }
  // A held producer of small values takes about as much as its value would, and more such tasks may be on
  // their way. So they may pass a blocked loop's level a little, and any level at which tasks pile up.
  void follow_trickle(std::int64_t unfinished);
  void restore_ceiling() { ceiling_.store(tight(), std::memory_order_relaxed); }

  // While values can be evicted for them, consumers need little room of their own. It restores the ceiling.
  void rely_on_eviction(bool relies);
  [[nodiscard]] bool relies_on_eviction() const { return tight() != limit_ / 4 * 3; }
  // Decoded copies lie outside the heap, which keeps less resident to make up for them; see
  // domain/decoded_cache.hpp.
  void count_decoded(std::int64_t bytes) { decoded_.fetch_add(bytes, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t decoded_bytes() const { return decoded_.load(std::memory_order_relaxed); }

  // Bytes set or spawned for other domains, that those have not yet found room for.
  void note_shipped(std::size_t bytes) {
    if (bytes >= notable_bytes) shipped_.fetch_add(bytes, std::memory_order_relaxed);
  }
  void note_granted(std::size_t bytes) { shipped_.fetch_sub(bytes, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t shipping_window() const;
  // Beyond this much that one domain has not granted, it is sent heads only, and pulls the rest.
  [[nodiscard]] std::size_t pushing_window() const;

 private:
  static constexpr std::uint32_t steps_to_limit = 16;

  // Only at the last step, since a slow consumer may need the room.
  [[nodiscard]] std::uint32_t yielded_to_all() const {
    return yielded() == steps_to_limit ? steps_to_limit - 1 : 0;
  }
  [[nodiscard]] std::size_t ceiling_after(std::uint32_t steps) const {
    return raised(ceiling_.load(std::memory_order_relaxed), steps);
  }
  [[nodiscard]] std::size_t raised(std::size_t level, std::uint32_t steps) const {
    return level + (limit_ - level) * steps / steps_to_limit;
  }
  [[nodiscard]] bool leaves_room(std::size_t bytes, std::uint32_t steps) const;
  [[nodiscard]] std::size_t spawn_ceiling() const;
  [[nodiscard]] std::size_t trickle_ceiling() const;
  void lower_trickle_floor();
  [[nodiscard]] std::size_t shipped() const { return shipped_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t beside_heap() const;
  [[nodiscard]] std::size_t resident_limit() const;
  [[nodiscard]] bool has_turn(const Task& task, Need::Use use) const;
  Task* let_go(TaskHeap& held, std::size_t index);

  const std::size_t limit_;
  Domain& domain_;
  std::size_t threads_bytes_ = 0;
  std::atomic<std::size_t> beside_bytes_{0};  // those, and the lingering tasks'
  std::atomic<std::size_t> tight_;
  std::atomic<std::size_t> ceiling_;
  std::atomic<std::size_t> trickle_floor_{0};
  std::atomic<std::uint32_t> yielded_{0};
  std::atomic<bool> swamped_{false};
  std::atomic<bool> half_full_{false};
  std::atomic<bool> flooded_{false};
  std::atomic<bool> backlogged_{false};
  std::atomic<std::size_t> backlog_{0};
  std::atomic<bool> failed_{false};
  std::atomic<std::size_t> decoded_{0};
  std::atomic<std::size_t> stranded_{0};  // free, but scattered over pages that are in use
  alignas(64) std::atomic<std::size_t> held_count_{0};
  std::atomic<std::uint32_t> blocked_count_{0};
  std::atomic<int> blocked_spawners_{0};
  alignas(64) std::atomic<std::size_t> reserved_{0};
  alignas(64) std::atomic<std::size_t> copies_{0};
  std::atomic<std::size_t> relayed_{0};
  alignas(64) std::atomic<std::size_t> shipped_{0};
  alignas(64) SpinLock lock_;
  std::int64_t least_pile_ = 0;  // of unfinished tasks
  std::atomic<std::uint64_t> advances_{0};
  std::array<TaskHeap, 7> held_;  // by Need::Use
};

}  // namespace troth::runtime
