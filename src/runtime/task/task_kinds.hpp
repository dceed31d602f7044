// Kinds of task are numbered in the order in which their code is loaded, and every node must number them
// alike.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace troth::runtime {

// Call as the job starts. A task of a library that is opened later fails by name, since other nodes lack it.
void close_task_kinds();

// The kind `forwards`, but each of its tasks chooses whether to, as a C function does.
void note_optional_forwarding(std::uint32_t kind);
[[nodiscard]] bool always_forwards(std::uint32_t kind);

// Whether the program has named this kind to let_linger(), and whether it has named any.
[[nodiscard]] bool is_let_linger(std::uint32_t kind);
[[nodiscard]] bool is_any_let_linger();

// A word of the form " NAME=VALUE" for the order of the kinds, or nothing if they are all in one file.
// A library is known by its name and its place among `libraries`, which are addresses, since two may have one
// name.
[[nodiscard]] std::string task_kinds_fingerprint(const std::vector<std::uintptr_t>& libraries);

}  // namespace troth::runtime
