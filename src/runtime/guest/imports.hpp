// Replaces functions of the C library for all code that calls them, without defining their names.
#pragma once

#include <string_view>

namespace troth::runtime {

inline constexpr std::size_t most_redirections = 192;  // in one call

// `choose` is given each version of each function, and returns what should be called in its place, or null.
// That holds for libraries that are opened later too, and for dlsym(). Code to which the name means something
// else is left alone. This takes no memory. Returns false if a caller was missed, as all are in a program
// that is wholly static. Requires: no other thread runs.
bool redirect_calls(void* (*choose)(std::string_view name, void* original));

}  // namespace troth::runtime
