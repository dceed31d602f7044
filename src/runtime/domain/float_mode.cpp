#include "runtime/domain/float_mode.hpp"

#include "troth/detail/calls.hpp"

void troth::detail::reset_float_mode() noexcept { runtime::FloatMode::of_job.apply(); }

bool troth::detail::has_first_float_mode() noexcept {
  return runtime::FloatMode::of_thread() == runtime::FloatMode::of_job;
}
