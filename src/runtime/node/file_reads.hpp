// Notes the files that a program opens, where its checkpoints may outlive its cluster; see
// launch/read_notes.hpp. Troth's open() and its kin replace the C library's, to see them.
#pragma once

#include <cstdio>
#include <optional>

#include "launch/read_notes.hpp"

namespace troth::runtime {

// None unless the job has such notes.
[[nodiscard]] std::optional<launch::ReadNotes> read_notes();

// Returns `stream`, which is null if the file could not be opened.
std::FILE* note_opened(std::FILE* stream, const char* path, const char* mode);

// Before another program is started. `arguments` ends in a null, or is null.
void note_command(const char* command, const char* const* arguments = nullptr) noexcept;

}  // namespace troth::runtime
