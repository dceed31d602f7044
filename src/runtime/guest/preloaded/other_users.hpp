// A process that has changed its user or its root may be unable to read this library. The loader would
// complain of that in each program that it starts, so the library is taken out of its LD_PRELOAD.
#pragma once

namespace troth::runtime {

// Once.
void spare_other_users();

}  // namespace troth::runtime
