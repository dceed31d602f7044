// Joins tasks to promises inside a domain: waiting, setting and waking. Each WorkerState's thread has one.
#pragma once

#include "runtime/domain/profile.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

class Dataflow : public ThreadContext {
 public:
  Dataflow(Domain& domain, std::uint32_t thread)
      : ThreadContext(domain),
        thread_number_(thread),
        thread_(domain.scheduler.threads()[thread]),
        turn_(thread) {
    if (thread < domain.scheduler.workers()) take_port();
  }

  // Several threads may stand in for one that is no worker, but only one may call this.
  void take_port() { outlet().take_port(domain().uplink.ports[thread_number_]); }
  [[nodiscard]] WorkerState& thread() const { return thread_; }
  [[nodiscard]] std::uint32_t thread_number() const { return thread_number_; }
  [[nodiscard]] Transit& transit() const { return domain().uplink.transits[thread_number_]; }
  [[nodiscard]] Profile profile() const { return {domain(), thread_number_}; }
  [[nodiscard]] const Task* successor() const { return successor_; }

  // Takes `arguments`. The caller gives the task its result.
  Task& new_task(const TaskSpec& spec, Parcel& arguments);
  // Frees a task that has not started, or has ended, with whatever references it still has.
  void free_task(Task& task);
  // Sends a routed task on its way. `epoch` is the one in which it was spawned.
  void submit(Task& task, Epoch epoch);
  // Makes the task this domain's, and queues it once its inputs are set.
  void admit(Task& task, Epoch epoch);
  // Queues the task once all of `waiters` have their values, leaving out those that it has pinned.
  void wait(Task& task, std::span<Waiter> waiters);
  // Returns false if the value is already there.
  bool attach(Cell& cell, Waiter& waiter, std::uintptr_t owner_mark = 0) {
    if (cell.is_set()) return false;
    const bool parked = cell.add_waiter(waiter, owner_mark);
    (parked ? thread_.parked : thread_.overtaken).add(1);
    return parked;
  }
  void make_ready(Task& task);
  // Between these two, a sleeping worker is not woken for its coroutines, so that it wakes to all of them.
  void let_sleep() { lets_sleep_ = true; }
  void rouse_sleepers();
  // Asks for the value of a proxy, unless someone has.
  [[gnu::noinline]] void want(Cell& cell, std::int64_t priority);

  // Sets a promise, wherever its home is. Takes `value`.
  void set(Cell& cell, Parcel& value, Epoch epoch, std::int64_t priority);
  // Gives a proxy a copy of its value, unless it has one. Takes `value`.
  [[gnu::noinline]] void fill(Cell& cell, Parcel& value, bool ends_attach);
  // Tells a proxy's tasks that its value exists, as if a copy had come and been evicted, and ends its attach.
  // A relay's children are turned away. Returns false, having done nothing, if a task needs the copy itself.
  bool announce(Cell& cell, std::size_t value_bytes);

 protected:
  // The two halves of new_task(), between which the spec may be changed.
  Task& allocate_task(const TaskSpec& spec, Parcel& arguments);
  static void take_handles(Task& task);
  // Has this domain told if the task's scope is dropped.
  void follow_scope(const Task& task);
  [[gnu::noinline]] void stop_watching(Task& task);
  std::uint32_t next_turn() { return ++turn_; }
  // While this is on, the most urgent of the tasks that become ready is kept from the queues, as the
  // *successor*. Only a worker that is about to look for its next task may do that.
  void keep_successor(bool keeps) { keeps_successor_ = keeps; }
  Task* take_successor() { return std::exchange(successor_, nullptr); }
  void enqueue(Task& task) { domain().scheduler.push(*this, thread_number_, next_turn(), task); }

 private:
  [[gnu::noinline]] void enrol(Task& task);
  [[gnu::noinline]] void watch(Task& task);
  [[gnu::noinline]] void submit_away(Task& task, Epoch epoch);
  [[gnu::noinline]] void set_away(Cell& cell, Parcel& value, Epoch epoch, std::int64_t priority);
  [[gnu::noinline]] void publish(Cell& cell, Parcel* value);
  void note_shipped(Peer to, Parcel& parcel);
  void wait_on_own_worker(Task& task, Waiter& waiter);
  bool leave_to_owner(std::uintptr_t waiters, const Parcel* value);
  // `value` is null only if no waiter pins it.
  void wake(Cell& cell, std::uintptr_t waiters, Parcel* value);

  const std::uint32_t thread_number_;
  WorkerState& thread_;
  std::uint32_t turn_;
  bool keeps_successor_ = false;
  bool lets_sleep_ = false;
  Task* successor_ = nullptr;
};

}  // namespace troth::runtime
