// Replaces a function of the C library for the shared libraries that call it, without defining its name.
#pragma once

namespace troth::runtime {

// For those that are loaded now. It does nothing if the name means anything but the C library's function.
// Requires: no other thread runs.
void redirect_imports(const char* name, void* replacement);

}  // namespace troth::runtime
