// Has the C library's calls that take a path noted, in a job with --resume. No other job's calls are touched.
#pragma once

#include <string_view>

namespace troth::runtime {

// Once, before the program's own constructors.
void watch_file_calls();
// In a program that is wholly static, for each function that only makes a system call.
void watch_static_call(std::string_view name, void* function, long system_call);

}  // namespace troth::runtime
