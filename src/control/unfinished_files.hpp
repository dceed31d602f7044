// Files that a command removes if a signal ends it.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// From now on SIGINT, SIGTERM and SIGHUP remove the unfinished files before they end the process. A signal
// that is already caught or ignored stays so. Starts a thread, and may be called once.
void remove_unfinished_files_on_signals();

// Makes a new file that only its owner can open. It is unfinished until it is discarded, or renamed.
[[nodiscard]] Descriptor create_unfinished(const fs::path& path);
void discard_unfinished(const fs::path& path);

}  // namespace troth::keeper
