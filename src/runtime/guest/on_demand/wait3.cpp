#include "runtime/guest/children.hpp"
#include "runtime/guest/replaced_calls.hpp"

namespace troth::runtime {

pid_t own_wait3(int* status, int options, rusage* usage) TROTH_REPLACES("wait3");
pid_t own_wait3(int* status, int options, rusage* usage) { return wait3_for_any(status, options, usage); }

}  // namespace troth::runtime
