// Replaces functions of the C library for all code that calls them, without defining their names.
#pragma once

#include <string_view>

namespace troth::runtime {

// `choose` is given each version of each function, and returns what should be called in its place, or null.
// That holds for libraries that are opened later too, and for dlsym(). Code to which the name means something
// else is left alone. Requires: no other thread is opening a library.
void redirect_calls(void* (*choose)(std::string_view name, void* function));

}  // namespace troth::runtime
