// Processes that main() has started and that are no longer its children, as after `ssh -f` or daemon().
#pragma once

namespace troth::runtime {

// Whether such a process may be able to read what `input` leads to. Nothing says who started an orphan, so
// once a child of this process has ended, any younger process counts.
[[nodiscard]] bool has_detached_reader(int input);

}  // namespace troth::runtime
