// Notices main() taking the standard input into a buffer that Troth cannot see: that of another language, of
// another stream, or of its own. See journal/bugs/input-lacked-bytes.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <utility>

namespace troth::runtime {

// Before main(), in a program that may call troth::standard_input().
void watch_for_other_readers();
// Requires: std::cin has just been given a buffer of its own.
void excuse_reads_of_cin();
// Ends the watch. It gives the file, as file_of() does, that such a reader has taken from.
std::optional<std::pair<dev_t, ino_t>> stop_watching_readers();

}  // namespace troth::runtime
