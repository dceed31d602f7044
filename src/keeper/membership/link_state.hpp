// What a check of link_check.hpp looks for, and finds.
#pragma once

namespace troth::keeper {

enum class LinkState {
  sound,
  broken,  // it loses many packets, or the other keeper is silent
  thin,    // it carries no more than a few megabits a second
  absent,  // no keeper of this cluster is there
};

// Every check opens a connection and exchanges a few kilobytes. This says when it times a megabyte too.
enum class Scrutiny {
  brief,     // never
  routine,   // if those were slow, or lost a packet
  thorough,  // always
  strict,    // always, and other traffic is no excuse
};

}  // namespace troth::keeper
