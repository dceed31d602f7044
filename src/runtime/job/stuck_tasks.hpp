// Finds a task that is stuck on this machine, as in a read from a hung mount.
//
// Nothing here can tell that from a task that is long. So a segment that has done nothing for a while is
// *rehearsed* by an idle worker of another domain. If one of the two runs has ended, and the other goes on
// for several times as long, the slow one's machine is at fault. That ends the attempt like any other
// failure, and the next goes on without the machine, from a checkpoint that has passed the task.
// journal/long-and-stuck-tasks.md has the alternatives.
#pragma once

#include "runtime/job/host.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/task/rehearsal.hpp"

namespace troth::runtime {

class StuckTasks {
 public:
  // No segment is rehearsed until it has run for `patience`.
  StuckTasks(ThreadContext& context, Host& host, Messenger& messenger, Duration patience);

  void tend(Instant now);
  void on_message(Message& message);

 private:
  // The first three go to the domain that rehearses.
  enum class Cue : std::uint8_t { ask, script, over, willing, declined, begun, finished, failed };
  struct Segment {
    std::uint32_t worker = 0;
    std::uint32_t number = 0;  // among those that have been watched

    friend bool operator==(const Segment&, const Segment&) = default;
  };
  // Of one of this domain's workers.
  struct Watch {
    Segment segment;
    std::uint32_t steps = 0;  // of its bookmark
    Duration waited{};
    std::optional<TaskSpec> spec{};
    Duration asks_at{};
    std::uint32_t asked = 0;
    std::vector<Peer> understudies{};
    std::optional<Duration> took_elsewhere{};
    Duration in_vain{};  // since then, and since any task of its kind ended here
    std::uint64_t work_of_kind = 0;
  };
  // Another domain's segment, which is being rehearsed here.
  struct Guest {
    Rehearsal* rehearsal;
    std::uint32_t worker;
    Peer owner;
    Segment segment;
    Duration waited{};
    std::optional<Duration> took_elsewhere{};
  };

  ByteWriter& begin(Cue cue, Segment segment, std::uint64_t figure = 0);
  void tell(Peer to, Cue cue, Segment segment, std::uint64_t figure = 0);
  void look_at(Watch& watch, Duration passed);
  void move_on(Watch& watch, std::uint32_t steps);
  void judge(Watch& watch, Duration passed);
  void tend_guest(Guest& guest, Duration passed);
  // Calls read(bookmark) if the watch's segment is still running, and can be read.
  void with_bookmark(const Watch& watch, const std::function<void(const Bookmark&)>& read) const;
  void hear(Watch& watch, Peer from, Cue cue, std::uint64_t figure);
  void send_script(Watch& watch, Peer to, std::size_t most_bytes);
  [[nodiscard]] std::optional<std::uint32_t> spare_worker() const;
  [[nodiscard]] std::size_t spare_bytes() const;
  void report(const TaskSpec& spec, Duration here, Duration elsewhere);

  ThreadContext& context_;
  Domain& domain_;
  Host& host_;
  Messenger& messenger_;
  const Duration patience_;
  Instant looked_at_;
  std::vector<Watch> watches_;
  std::map<std::uint32_t, Duration> longest_;  // by kind: of the segments that have gone on in the end
  Duration longest_of_all_{};
  std::int64_t work_ = 0;  // of this domain, at the last look
  Duration idle_for_{};
  std::optional<Guest> guest_;
  bool has_reported_ = false;
};

}  // namespace troth::runtime
