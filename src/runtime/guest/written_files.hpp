// The descriptors that a program has opened to write, where its checkpoints may outlive its cluster. A change
// to a file lasts until its descriptor is closed; see launch/own_changes.hpp. This takes no memory or lock.
#pragma once

#include <cstdio>

#include "launch/own_changes.hpp"

namespace troth::runtime {

void note_writer(const launch::OwnChanges& changes, int descriptor, const launch::OwnChanges::Change& change);

// For a path that has come to be followed, and that may be open already.
void begin_changes_of_writers(const launch::OwnChanges& changes, const char* path);

// Before the call of close().
void note_closing(const launch::OwnChanges& changes, int descriptor);

// Returns close(stream).
int close_noted(const launch::OwnChanges& changes, std::FILE* stream, int (*close)(std::FILE*));

}  // namespace troth::runtime
