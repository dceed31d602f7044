// The environment variables that code in this process has asked for. A library may choose its kernels by one,
// and each machine's nodes have their own keeper's. Troth's getenv() replaces the C library's, to see them.
#pragma once

#include <functional>

namespace troth::runtime {

// Calls visit(caller, name) for each place in the code that has asked, and each name that it gave.
void each_variable_read(const std::function<void(const void*, const char*)>& visit);

// Whether that misses any, since they were too many or a name too long.
[[nodiscard]] bool has_unlisted_reads();

}  // namespace troth::runtime
