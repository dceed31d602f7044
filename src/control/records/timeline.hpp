// Which past the catalog has. Work and files rest on what it once said, and it may come back without that.
//
// A *timeline* is a stretch in which the catalog cannot have lost a write. Another is drawn whenever it has
// gone back, or may have, as when it is taken up from disks. A timeline goes on only on the word of
// processes that have run throughout, and never on that of a disk. It is no era of catalog/layout.hpp, which
// also ends when the records only move.
//
// Invariants:
// 1. Nothing that runs outlives its timeline: no coordinator, attempt, dispatcher, hand, bundle or salvage.
// 2. A group's checkpoint, and a client that follows a job, have a Moment that is no earlier than anything
//    that the catalog has told them. They go on only while it has come through that moment.
#pragma once

#include <algorithm>

#include "control/records/basics.hpp"

namespace troth::keeper {

// The key of the Timeline, in the catalog and on the board.
inline constexpr const char* timeline_key = "timeline";

struct Moment {
  std::string timeline;      // random; "" in a catalog that an earlier release has left
  std::uint64_t writes = 0;  // of all coordinators so far
};
TROTH_JSON(Moment, timeline, writes)

struct Timeline {
  std::string id;
  // Where it left each of those that it comes from, oldest first. None, if it is known to have gone back.
  std::vector<Moment> forebears;

  [[nodiscard]] bool has(const Moment& moment) const {
    return moment.timeline == id || std::ranges::any_of(forebears, [&](const Moment& last) {
             return last.timeline == moment.timeline && last.writes >= moment.writes;
           });
  }
};
TROTH_JSON(Timeline, id, forebears)

}  // namespace troth::keeper
