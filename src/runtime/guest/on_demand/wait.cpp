#include "runtime/guest/children.hpp"
#include "runtime/guest/replaced_calls.hpp"

namespace troth::runtime {

pid_t own_wait(int* status) TROTH_REPLACES("wait");
pid_t own_wait(int* status) { return wait_for_any(status); }

}  // namespace troth::runtime
