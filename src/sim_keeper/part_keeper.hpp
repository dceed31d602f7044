// A modelled keeper's parts of checkpoints: what CheckpointStore does, on a Disk.
#pragma once

#include "sim_keeper/network.hpp"

namespace troth::keeper::simulated {

class Monitor;

TROTH_JSON(Work, steps, files, messages)
TROTH_JSON(Part, checkpoint, domain, saver, work)

class PartKeeper {
 public:
  PartKeeper(Machine& machine, const Network& network, Monitor& monitor)
      : machine_(machine), network_(network), monitor_(monitor) {}

  [[nodiscard]] std::vector<Part> of(const std::string& job, const Checkpoint& checkpoint) const;
  [[nodiscard]] HeldParts held_of(const std::string& job, const Checkpoint& checkpoint) const;
  // Deletes all but those that it may restore, and refuses other attempts from now on.
  void begin_attempt(const Order& order);
  // Throws Refusal if the attempt with that token is over.
  void add(const std::string& job, const std::string& token, const Part& part);
  // Deletes those that can no longer be restored.
  void collect(const std::string& job, const Signal& signal);
  // Blocks, and returns whether the other machine has taken it.
  [[nodiscard]] bool give(const std::string& address, const Order& order, const Part& part) const;

  // These answer the requests of their names.
  void give_part(const Json& request) const;
  [[nodiscard]] Json reread_parts(const Json& request) const;

 private:
  void erase(const std::string& job, const std::function<bool(const Checkpoint&)>& is_needless);

  Machine& machine_;
  const Network& network_;
  Monitor& monitor_;
  std::map<std::string, std::string> tokens_;  // by job
};

}  // namespace troth::keeper::simulated
