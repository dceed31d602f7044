// Gives one attempt's checkpoint parts their other copies, in order, on a thread of its own. Their files
// are sent ahead, and started on their way to the disk, as the domains write them.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

class CheckpointCopier {
 public:
  // `partners` are the addresses to try, best first. `wanted` of them get a copy, or at least one if others
  // refuse. With none wanted, this machine's is enough.
  CheckpointCopier(Machine& machine, std::string job, std::string token, Names partners, std::size_t wanted);
  // Breaks off a copy that is under way.
  ~CheckpointCopier();
  CheckpointCopier(const CheckpointCopier&) = delete;
  CheckpointCopier& operator=(const CheckpointCopier&) = delete;
  CheckpointCopier(CheckpointCopier&&) = delete;
  CheckpointCopier& operator=(CheckpointCopier&&) = delete;

  // `error` is "" or what went wrong. After `damage`, no later checkpoint of this attempt could be whole.
  using Then = std::function<void(std::string error, bool damage)>;

  // All of these get the next parts. A copy to any other is broken off.
  void use_partners(Names partners);
  // `piece` is a part that is still being written, with only the files that have just been finished.
  void begin(const SavedPart& piece);
  // Records the parts, which are of one attempt, here and on the partners. Calls `then` from its thread.
  // They are on this machine's disk by then.
  void secure(std::vector<SavedPart> parts, Then then);
  // A job that is paused has no use for the network, so its copies need no pace.
  void hurry(bool hurries);

 private:
  struct State;
  std::shared_ptr<State> state_;
  SerialQueue queue_;
  SerialQueue disk_queue_;
};

}  // namespace troth::keeper
