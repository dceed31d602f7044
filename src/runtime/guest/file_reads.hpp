// Notes the files that a program opens or looks at, where its checkpoints may outlive its cluster; see
// launch/read_notes.hpp. Troth's open() and its kin replace the C library's, to see them.
#pragma once

#include <cstdio>
#include <optional>

#include "launch/read_notes.hpp"

namespace troth::runtime {

// None unless the job has such notes.
[[nodiscard]] std::optional<launch::ReadNotes> read_notes();

// False if the program was linked so that its shared libraries call the C library's open().
[[nodiscard]] bool sees_opens_of_libraries();

// For Troth's own reads, by one thread at a time.
void without_notes(void (*work)());

// Each comes before the call. `tells_time` is whether the program may learn a size or a time.
void note_look(int folder, const char* path, bool tells_time);  // stat() and its kin
void note_look(int descriptor);                                 // fstat()
void note_telling(int descriptor);                              // lseek() and ftell()
void note_making(int folder, const char* path);                 // mkdir() and mkstemp()
void note_removal(int folder, const char* path);
void note_reopening(const char* path, const char* mode, std::FILE* stream);
// rename(), or link() if the old name `stays`.
void note_renaming(int old_folder, const char* old_path, int new_folder, const char* new_path, bool stays);

}  // namespace troth::runtime
