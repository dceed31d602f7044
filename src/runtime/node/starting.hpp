// A limit on threads and processes is shared with the account's other programs, so a refusal may soon pass.
#pragma once

#include <functional>

namespace troth::runtime {

// Repeats `start` while it throws std::system_error. After a few seconds the node dies, as of any fault.
void start_patiently(const std::function<void()>& start);

}  // namespace troth::runtime
