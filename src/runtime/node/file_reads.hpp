// Notes the files that a program opens or looks at, where its checkpoints may outlive its cluster; see
// launch/read_notes.hpp. Troth's open() and its kin replace the C library's, to see them.
#pragma once

#include <optional>

#include "launch/read_notes.hpp"

namespace troth::runtime {

// None unless the job has such notes.
[[nodiscard]] std::optional<launch::ReadNotes> read_notes();

// False if the program was linked so that its shared libraries call the C library's open().
[[nodiscard]] bool sees_opens_of_libraries();

// For Troth's own reads, by one thread at a time.
void without_notes(void (*work)());

// Each comes before the call: of stat() or its kin, of mkdir() or mkstemp(), of rename() or link(), of
// unlink(), and of freopen().
void note_look(int folder, const char* path);
void note_making(int folder, const char* path);
void note_renaming(int old_folder, const char* old_path, int new_folder, const char* new_path);
void note_change(int folder, const char* path);
void note_reopening(const char* path, const char* mode);

}  // namespace troth::runtime
