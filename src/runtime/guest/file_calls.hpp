// Has the C library's calls that take a path noted, in a job with --resume. No other job's calls are touched.
#pragma once

namespace troth::runtime {

// Once, before the program's own constructors.
void watch_file_calls();

}  // namespace troth::runtime
