// Writes a process's notes on the files that it uses; see launch/file_notes.hpp.
//
// Programs open files in signal handlers, on small stacks and after fork(). So nothing here takes a lock, or
// memory from the heap. It is part of preloaded/, so it calls nothing in the C++ library. Paths are given as
// to openat().
#pragma once

namespace troth::runtime {

// Once, before the others. Returns false if the job keeps no notes.
[[nodiscard]] bool open_file_notebook(char** environment);
// The file that has this host's notes.
[[nodiscard]] const char* file_of_notes();

void note_opened_for_reading(int folder, const char* path, int descriptor);
void note_opened_for_writing(int folder, const char* path, int descriptor);
// The C library opens it by a call of its own.
void note_read_unseen(const char* path);
// It has got a second name, by which the job may read or write it.
void note_linked(int folder, const char* path);
void note_listing(int folder, const char* path);
// Of glob(), which takes memory from the heap, as this may.
void note_matches(const char* pattern);
// The job may go on by a path that has no link in it. This notes its presence too.
void note_where_it_leads(int folder, const char* path);
// As execvp() makes it.
void note_search_for_program(const char* name);
void note_absence(int folder, const char* path);
void note_presence(int folder, const char* path);
// Of its bytes.
void note_change(int folder, const char* path);
// The job has made, renamed or removed that name.
void note_replacement(int folder, const char* path);
void note_new_link(int folder, const char* path);
void note_new_folder(int folder, const char* path);
// That name may be missing later, but whatever comes in its place counts.
void note_passing(int folder, const char* path);

// These may be called in any job. The last must be before each checkpoint.
void note_loaded_code(const char* path);
void make_file_notes_last();

}  // namespace troth::runtime
