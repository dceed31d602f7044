// Replaces functions of the C library for all code that calls them, without defining their names.
#pragma once

#include <string_view>
#include <type_traits>

namespace troth::runtime {

// `choose` is given each version of each function, and returns what should be called in its place, or null.
// That holds for libraries that are opened later too, and for dlsym(). Code to which the name means something
// else is left alone. Requires: no other thread is opening a library.
void redirect_calls(void* (*choose)(std::string_view name, void* function));

// Whether any loaded file calls a function of another whose name begins so.
[[nodiscard]] bool is_imported(std::string_view prefix);

// Such a program has no imports to redirect.
[[nodiscard]] bool is_wholly_static();
// For such a program. The function is lost, even to the C library. Requires: no thread is inside it.
void overwrite_function(void* function, void* replacement);

// For `choose`. It keeps `function` for the replacement to call.
template <class Function>
void* in_place_of(Function*& kept, void* function, std::type_identity_t<Function>* replacement) {
  kept = reinterpret_cast<Function*>(function);
  return reinterpret_cast<void*>(replacement);
}

}  // namespace troth::runtime
