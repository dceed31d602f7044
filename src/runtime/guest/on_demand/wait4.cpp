#include "runtime/guest/children.hpp"
#include "runtime/guest/replaced_calls.hpp"

namespace troth::runtime {

pid_t own_wait4(pid_t child, int* status, int options, rusage* usage) TROTH_REPLACES("wait4");
pid_t own_wait4(pid_t child, int* status, int options, rusage* usage) {
  return wait_for(child, status, options, usage);
}

}  // namespace troth::runtime
