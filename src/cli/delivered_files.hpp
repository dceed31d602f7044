// Telling the user where a result's files went.
#pragma once

#include "folder/result_file.hpp"

namespace troth::cli {

// Throws, once all are listed, if any has a spare name.
void announce_files(const keeper::Unpacked& result);
void require_none_spared(const keeper::Unpacked& result);

}  // namespace troth::cli
