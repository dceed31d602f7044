// A job that goes on from an earlier cluster's checkpoint may hold what a library computed there, and never
// open that library again. The census would then not see that it has changed.
#pragma once

#include "runtime/job/opened_libraries.hpp"

namespace troth::runtime {

// The job's error if it is such a job, and a file in its checkpoint's list differs now, or the loader would
// now give another for what a task asked. Otherwise "".
[[nodiscard]] std::string error_if_changed(const OpenedLibraries& earlier);

}  // namespace troth::runtime
