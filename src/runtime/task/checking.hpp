// The checking mode, which runs tasks twice; see "Finding unsafe kernels" in docs/programs/c-and-fortran.md.
//
// It names a function that is not thread-safe or not deterministic. It is off by default, since each task
// that it checks takes twice as long and has its inputs copied. Turn it on, with TROTH_CHECK, when a kernel
// is new or results vary. See journal/interfaces/c-and-fortran.md.
#pragma once

#include "troth/detail/calls.hpp"

namespace troth::runtime {

// Call it after close_task_kinds(), and before any worker is made.
void check_one_task_in(std::uint32_t count);
// What workers call. Unless tasks are checked it is task_kinds(), so the mode then costs nothing.
[[nodiscard]] std::span<const detail::TaskKind> kinds_to_run();

}  // namespace troth::runtime
