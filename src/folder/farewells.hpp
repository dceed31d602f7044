// A keeper that retires tells two others, so that a `troth retire` that is killed and repeated can tell that
// stop from a crash. They note it in their folders, since they may restart meanwhile.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// `stop` is a word that names one order to stop. Only the latest are remembered.
void note_farewell(const fs::path& dir, const std::string& stop);
[[nodiscard]] Names read_farewells(const fs::path& dir);

}  // namespace troth::keeper
