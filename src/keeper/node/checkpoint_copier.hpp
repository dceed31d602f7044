// Gives one attempt's checkpoint parts their other copies, in order, on a thread of its own. Their files
// are sent ahead, and started on their way to the disk, as the domains write them.
//
// A partner that lacks much of what the attempt has inherited is *behind*. Cuts leave it out, and are young,
// while another thread repairs: it sends the committed parts, and then the latest files for as long as those
// get fewer.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

class CheckpointCopier {
 public:
  struct Charge {
    std::string job;
    std::uint32_t attempt = 0;
    std::string token;
    // The addresses to try, best first. `wanted` of them get a copy, or at least one if others refuse. With
    // none wanted, this machine's is enough.
    Names partners;
    std::size_t wanted = 1;
    std::size_t domains = 1;  // of this machine
    // The parts of that epoch that were young have their copies. Without this, cuts wait for a repair.
    std::function<void(std::int64_t epoch)> on_caught_up{};
  };

  CheckpointCopier(Machine& machine, Charge charge);
  // Breaks off a copy that is under way.
  ~CheckpointCopier();
  CheckpointCopier(const CheckpointCopier&) = delete;
  CheckpointCopier& operator=(const CheckpointCopier&) = delete;
  CheckpointCopier(CheckpointCopier&&) = delete;
  CheckpointCopier& operator=(CheckpointCopier&&) = delete;

  struct Outcome {
    std::string error;        // or ""
    bool is_damaged = false;  // no later checkpoint of this attempt could be whole
    bool is_young = false;
  };

  // Copies parts of earlier attempts: the `committed` ones that are this machine's to repair, and
  // those that it has `loaded`. They may be the same. No partner is behind for lack of the `newest` files,
  // which only a pending cut has.
  void inherit(std::vector<SavedPart> committed, std::vector<SavedPart> loaded, FileSizes newest = {});
  // All of these get the next parts. A copy to any other is broken off.
  void use_partners(const Names& partners);
  // `piece` is a part that is still being written, with only the files that have just been finished.
  void begin(const SavedPart& piece);
  // Records the parts, which are of one cut, here and on the partners. Other threads call `on_synced` once
  // they are on this machine's disk, if they get so far, and afterwards `then`.
  void secure(std::vector<SavedPart> parts, Action on_synced, std::function<void(Outcome)> then);
  // A job that is paused has no use for the network, so its copies need no pace.
  void follow(const Signal& signal);

 private:
  struct State;
  std::shared_ptr<State> state_;
  SerialQueue queue_;
  SerialQueue disk_queue_;
};

}  // namespace troth::keeper
