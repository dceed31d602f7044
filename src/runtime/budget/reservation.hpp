// A worker's dealings with the budget: what its task is expected to need, and what it has reserved.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// The size of what a task is about to read, and that is cold or has its home in another domain.
std::size_t absent_input_bytes(Domain& domain, Task& task);

class Reservation {
 public:
  // A loop of small spawns asks the budget for this many at a time.
  static constexpr std::uint32_t spawns_at_once = 1024;

  // One smaller value costs less than the task that made it.
  static constexpr std::size_t least_foreseen_bytes = 256;

  Reservation(ThreadContext& context, std::uint32_t thread)
      : context_(context), domain_(context.domain()), thread_(thread) {}

  // Call before a task starts or resumes. Returns false if the budget has kept it.
  bool begin(Task& task) {
    allocated_bytes_ = locked_bytes_ = tiny_bytes_ = 0;
    out_of_patience_ = false;
    spawns_before_ = spawns_at_await_ = spawns_;
    if (!domain_.kinds[task.spec.kind].has_ended.load(std::memory_order_relaxed) && !may_try(task))
      return false;
    return (task.reserved_bytes == 0 && expected_bytes(task) == 0 && task.spec.kind != paced_kind_) ||
           admit(task);
  }
  void end(std::uint32_t kind) {
    if (unspent_bytes_ + spent_bytes_ != 0) settle(kind);
  }

  // Reserves room for the task's evicted inputs, in place of begin()'s. Returns false as that does.
  bool admit_again(Task& task);
  // Whether its kind has since turned out to write more than that allowed for.
  [[nodiscard]] bool falls_short(Task& task) const;
  void spend_on_inputs(Task& task);
  // Reads back and pins what the task needs from the disk, if there is room or it has reserved some. Returns
  // true if it then has everything.
  [[gnu::noinline]] bool read_back(Task& task);
  // Pins the arguments of a leaving task. Returns false if the budget has kept it, or they are damaged.
  bool read_back_to_send(Task& task);
  // The task goes back to waiting, and takes its reservation along.
  void leave_with(Task& task) {
    task.reserved_bytes = static_cast<std::uint32_t>(std::exchange(unspent_bytes_, 0));
  }
  // Returns once the running task may allocate this much. Ends the job if it never may. A table of futures or
  // buffers is held back only as the small things that it lists are.
  void spend(Task& task, std::size_t bytes, bool is_table);
  // Later tasks of the kind are held back for the parts of this value that were too small to ask for.
  void note_value(const Task& task, Parcel& value) {
    if (value.total_bytes >= least_foreseen_bytes) return foresee(task, unasked_bytes(value));
    tiny_bytes_ += sizeof(Cell) + sizeof(Parcel) + value.total_bytes;
    if (tiny_bytes_ >= Budget::notable_bytes) [[unlikely]] {
      foresee_tiny_values(task);
    }
  }
  // Returns once the running task may send a notable value or arguments to another domain; see credit.hpp.
  void await_credit(Task& task);
  // The same for a spawn with small arguments, of which it looks at few.
  void note_small_shipment(Task& task, std::uint32_t children, Peer to) {
    if (children >= spawns_at_once && ++small_shipments_ == shipments_at_once) [[unlikely]] {
      claim_spawns(task, to);
    }
  }
  // A task that had to allocate without room, perhaps since it held a lock that others wanted, waits for its
  // next allocation here instead, where it is likely to have let go.
  void wait_outside_lock(Task& task) {
    if (locked_bytes_ != 0) [[unlikely]] {
      reserve_ahead(task);
    }
  }
  // Now and then it waits until there is room for `spawns_at_once` more, or no other worker can make any.
  void note_spawn(Task& task, std::uint32_t children) {
    wait_outside_lock(task);
    if (++spawns_ % spawns_at_once == 0) [[unlikely]] {
      pace_spawns(task, children);
    }
  }
  void note_await() { spawns_at_await_ = spawns_; }
  // Returns once the transport has caught up. That needs no task to run, here or elsewhere.
  [[gnu::noinline]] void await_transport() const;

 private:
  static constexpr std::uint32_t no_kind = UINT32_MAX;
  // The last one's domain is charged for all. It is a prime, so that each of a cycle has its turn.
  static constexpr std::uint32_t shipments_at_once = 1021;
  static constexpr Need batch_of_spawns{Need::Use::spawn, spawns_at_once* Budget::small_task_bytes};

  [[nodiscard]] std::size_t expected_bytes(const Task& task) const {
    return task.coroutine != nullptr
               ? 0
               : domain_.kinds[task.spec.kind].output_bytes.load(std::memory_order_relaxed);
  }
  static std::size_t unasked_bytes(Parcel& value);
  void foresee(const Task& task, std::size_t bytes);
  [[gnu::noinline]] void foresee_tiny_values(const Task& task);
  [[gnu::noinline]] void pace_spawns(Task& task, std::uint32_t children);
  [[gnu::noinline]] void claim_spawns(Task& task, Peer to);
  bool promises_pile_up(bool has_room);
  [[gnu::noinline]] void reserve_ahead(Task& task);
  [[nodiscard]] bool may_take_unasked(Need need) const;
  [[gnu::noinline]] bool may_try(Task& task);
  bool admit(Task& task);
  bool request(Task& task, Need need);
  void give_back();
  void settle(std::uint32_t kind);
  void learn(std::uint32_t kind);
  void block(Task& task, Need need);
  void await_eviction(std::size_t bytes);

  ThreadContext& context_;
  Domain& domain_;
  const std::uint32_t thread_;
  // Two of these are cleared by one store, which took a twentieth of an empty task where it crossed a page.
  alignas(32) std::size_t allocated_bytes_ = 0;  // by the running segment
  std::size_t locked_bytes_ = 0;  // the last that it took without room; see wait_outside_lock()
  std::size_t tiny_bytes_ = 0;    // of values under least_foreseen_bytes, and not yet in allocated_bytes_
  std::uint32_t paced_kind_ = no_kind;  // its tasks ask for room for their spawns before they start
  std::uint32_t spawns_ = 0;            // by all of this worker's tasks
  std::uint32_t spawns_before_ = 0;     // the running segment
  std::uint32_t spawns_at_await_ = 0;   // or when that began
  bool out_of_patience_ = false;        // it has waited in vain, while ready tasks had no worker
  std::int64_t promises_ = 0;           // of the domain, when it last looked
  std::int64_t pile_ = 0;               // how far they have lately grown
  std::uint32_t small_shipments_ = 0;
  std::size_t unspent_bytes_ = 0;
  std::size_t spent_bytes_ = 0;  // still reserved, since the heap counts them only a moment later
};

}  // namespace troth::runtime
