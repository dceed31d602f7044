// The ways in which a program's results can depend on the processor; see
// journal/placement/comparing-machines.md.
#pragma once

#include <string>

namespace troth::runtime {

// The same on two processors if code that asks about them has no reason to choose other kernels.
[[nodiscard]] std::string instruction_set();

// The user's word that the results do not.
[[nodiscard]] bool runs_on_any_processor();

// Words of the form " NAME=VALUE", for each way that the program's own code has. `libraries_dispatch` says
// that its shared libraries may have any.
[[nodiscard]] std::string processor_fingerprint(bool libraries_dispatch);

}  // namespace troth::runtime
