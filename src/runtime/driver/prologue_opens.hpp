// The files and folders that a prologue opens. See prologue_files.hpp.
#pragma once

#include "runtime/driver/prologue_journal.hpp"

namespace troth::runtime {

// Opens that path as the program has asked, but without those flags. Returns the descriptor, or -1.
using OpenAs = std::function<int(const char*, int)>;

// Returns what `open` has. `repeats_listing` says that the reading of a folder will be watched too.
int open_as_driver(int folder, const char* path, int flags, bool repeats_listing, const OpenAs& open);

// When the prologue has ended, the driver notes where its written files are, and another process takes them
// in place of its stand-ins.
void locate_written_files(PrologueJournal& journal);
void take_written_files(PrologueJournal& journal);

}  // namespace troth::runtime
