// The checkpoints of groups on one machine. They lie on a scratch disk, which no backup has.
#pragma once

#include "keeper/rules/group_records.hpp"

namespace troth::keeper::simulated {

// How far a modelled group has come. It runs on one machine, so this is its checkpoint's only part.
struct GroupWork {
  unsigned steps = 0;
  std::string message;  // the hash of the one that it has read
  Moment moment;
};
TROTH_JSON(GroupWork, steps, message, moment)

struct GroupStore {
  std::string life;
  std::string token;  // of the attempt whose parts it takes
  GroupOrder note;    // of the committed checkpoint, as between attempts
  std::map<Checkpoint, GroupWork> parts;

  void take_note(const GroupOrder& order) {
    note = {.id = order.id,
            .bundles = order.bundles,
            .identity = order.identity,
            .holders = order.holders,
            .saved_tasks = order.saved_tasks,
            .signal = {.attempt = order.signal.committed.attempt, .committed = order.signal.committed}};
  }
};
using GroupStores = std::map<std::string, GroupStore>;  // by group_store() or shelter_store()

}  // namespace troth::keeper::simulated
