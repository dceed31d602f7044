// The places in std::filesystem that call stat() only for a path's type and mode, as exists() and
// create_directories() do. Any other caller may use its size or time. The library may be in the program's own
// file, without symbols, so these are found by calling it once as a watched program starts.
#pragma once

namespace troth::runtime {

// False if those calls went unseen. A sanitizer finds the C library's functions before they are watched.
[[nodiscard]] bool sees_looks();

// Each takes the address to which a watched call will return.
[[nodiscard]] bool is_timeless_caller(const void* caller);
// For a call that is made without notes.
void note_probed_caller(const void* caller);

}  // namespace troth::runtime
