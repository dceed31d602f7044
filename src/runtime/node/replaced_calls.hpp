// For functions of the C library that Troth defines too, so as to see the calls of shared libraries.
#pragma once

#include <dlfcn.h>

// Follows a declaration. It is weak, since a program may use the name for something of its own, and
// protected, so that a library with Troth in it calls its own.
#define TROTH_REPLACES(name) asm(name) __attribute__((weak, visibility("protected")))

namespace troth::runtime {

// The function that was replaced. It is null in a program that is wholly static.
template <class Function>
Function* replaced(const char* name) noexcept {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace troth::runtime
