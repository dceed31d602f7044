// Notes the folders that nftw() and fts_read() list by calls of their own. It is part of preloaded/.
#pragma once

#include <cstdint>

namespace troth::runtime {

// Returns what to give ftw() or nftw() in place of the program's function.
[[nodiscard]] std::uintptr_t watched_visitor(std::uintptr_t visitor);

// Takes what fts_read() has returned.
void note_step_of_walk(const void* step);

}  // namespace troth::runtime
