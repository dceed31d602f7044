// Simulated time and threads. One real thread runs every event in order of time, and then of scheduling.
//
// A simulated thread is a fiber, so a task can stop half way while others go on. A Timeline that is destroyed
// unwinds none of its fibers, like a process that is killed.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "sim/settings.hpp"

namespace troth::sim {

struct Fiber;

// The threads of one domain.
struct Process {
  std::uint32_t index = 0;
  double slowness = 1;
  std::function<Instant(Instant)> overrun;  // if set, when a task that is due to end then does
  Instant paused_until;
  bool has_hung_mount = false;
  bool has_stuck_thread = false;
  std::uint32_t preempted = 0;        // threads that stopped at an atomic operation, and so may be half way
  std::vector<const void*> parked{};  // workers, whose threads never run again
  std::vector<Fiber*> dozing;         // by thread
};

class Timeline final : public Clock {
 public:
  using Action = std::function<void()>;

  Timeline(Instant start, const Preemption& preemption, std::uint64_t seed);
  ~Timeline() override;
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;

  // The one that exists.
  static Timeline& current() { return *current_; }

  [[nodiscard]] Instant now() const override { return now_; }
  // Requires: the caller is a simulated thread.
  void sleep(Duration time) const override;

  void compute(Duration time) const;

  // Sleeps for `longest` at most, as thread `id` of its process.
  void doze(std::uint32_t id, Duration longest);
  // Ends that thread's doze in a microsecond. Returns false if it is in none.
  bool rouse(Process& process, std::uint32_t id);

  // The calling thread, which is half way through something, gives up its processor for a while.
  void preempt();

  // `action` must not sleep.
  void at(Instant time, Action action);
  void start_thread(Process& process, Duration delay, Action body);
  [[nodiscard]] bool idle() const { return events_.empty(); }
  // Runs the next event, and returns the process that it belonged to, if any. Requires: !idle().
  Process* step();
  // Whether the last step did nothing, or only took a thread from one doze to the next.
  [[nodiscard]] bool was_idle_step() const { return idle_step_; }
  void read_mount() const;

 private:
  friend struct Fiber;
  friend void preemption_point() noexcept;

  struct Event {
    Instant time;
    std::uint64_t order = 0;
    Process* process = nullptr;
    Fiber* fiber = nullptr;  // null until the thread has begun
    Action action;
    std::uint64_t turn = 0;  // the fiber's; the event is void if it has run since
  };

  static void fiber_main();
  static bool later(const Event& left, const Event& right);
  void schedule(Event event);
  Fiber& free_fiber();
  void maybe_preempt(const void* site);

  static inline Timeline* current_ = nullptr;
  Timeline* const outer_ = current_;  // a group is simulated between two steps of its trunk

  Instant now_;
  std::uint64_t scheduled_ = 0;
  std::vector<Event> events_;  // a heap
  std::vector<std::unique_ptr<Fiber>> fibers_;
  std::vector<Fiber*> free_fibers_;
  Fiber* running_ = nullptr;
  bool idle_step_ = false;

  const Preemption preemption_;
  Dice dice_;
  // Places in the code, in the order in which the run first reached them. Their addresses depend on the
  // build.
  boost::unordered_flat_map<const void*, std::size_t> site_numbers_;
  // By that number. Each rests after a preemption, so busy places do not get them all.
  std::array<Instant, 4096> site_rests_until_{};
};

// For a simulated program: the running task computes for this long.
inline void spend(Duration time) { Timeline::current().compute(time); }
// It reads a file, which on a machine with a hung mount never returns.
inline void read_mount() { Timeline::current().read_mount(); }

}  // namespace troth::sim
