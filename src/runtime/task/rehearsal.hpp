// A second run of another domain's segment, which only shows how long that should take; see
// job/stuck_tasks.hpp. It has its own copies of the values, no real promise and no effect. So checkpoints and
// the job's end need not know of it.
#pragma once

#include "runtime/task/worker.hpp"

namespace troth::runtime {

// It lies in the domain's heap.
class Rehearsal final : private Errand {
 public:
  enum class Outcome : std::uint8_t { unknown, finished, failed };

  // What one may take even while the job's own tasks are held back, as they may be by the one that is stuck.
  static std::size_t room_in(const Budget& budget);
  // Appends what a rehearsal needs. Returns false if that is over `most_bytes`, or is on the disk. Requires:
  // the bookmark's lock.
  static bool write_script(ThreadContext& context, ByteWriter& out, const Bookmark& mark,
                           std::size_t most_bytes);
  static Rehearsal& start(ThreadContext& context, ByteReader& script, std::uint32_t worker);
  // Requires: its outcome is known.
  void destroy(ThreadContext& context) { context.deallocate(this, sizeof *this); }

  [[nodiscard]] Outcome outcome() const { return outcome_.load(); }
  [[nodiscard]] const TaskSpec& spec() const { return spec_; }

 private:
  class Props;
  struct NamedBlock {
    BlockName name;
    Block* block;
  };

  void run_on(Worker& worker) override;

  TaskSpec spec_;
  History script_;
  SharedVector<NamedBlock> blocks_;  // by name
  std::atomic<Outcome> outcome_{Outcome::unknown};
};

}  // namespace troth::runtime
