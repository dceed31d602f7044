// The other ways in which a program learns of its surroundings, besides open() and getenv(). They are watched
// only where its checkpoints may outlive its cluster; see launch/read_notes.hpp. A call that asks about one
// path is noted. Any other, such as one that starts a program, marks the notes as incomplete.
#pragma once

#include "launch/launch.hpp"

namespace troth::runtime {

// At troth::run, before any thread starts. A connection to one of these domains is Troth's own.
void note_start_of_job(const launch::Launch& launch);

}  // namespace troth::runtime
