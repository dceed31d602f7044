// A keeper's folders may be on tmpfs, where what they hold is not free for a job.
#pragma once

#include "keeper/machine.hpp"

namespace troth::keeper {

// Of kept and cached files, and the checkpoints of other jobs. Blocks.
[[nodiscard]] std::uint64_t bytes_of_files_in_memory(Machine& machine, const std::string& job);

}  // namespace troth::keeper
