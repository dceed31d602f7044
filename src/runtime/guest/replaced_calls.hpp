// For functions of the C library that Troth defines too, so as to see the calls of shared libraries.
//
// A replacement comes before a library's own function or variable of that name. So one whose name a library
// may well use has a file to itself in runtime/on_demand, which the linker takes only for a program that
// calls it.
#pragma once

#include <dlfcn.h>

// Follows a declaration. It is weak, since a program may use the name for something of its own, and
// protected, so that a library with Troth in it calls its own.
#define TROTH_REPLACES(name) asm(name) __attribute__((weak, visibility("protected")))
// The same, for another name of a replacement in the same file.
#define TROTH_ALSO_REPLACES(name, other) TROTH_REPLACES(name) __attribute__((alias(other)))

namespace troth::runtime {

// The function that was replaced. It is null in a program that is wholly static.
template <class Function>
Function* replaced(const char* name) noexcept {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace troth::runtime
