// Telling the user where a result's files went.
#pragma once

#include "folder/result_file.hpp"

namespace troth::cli {

// Throws, once all are listed, if any has a spare name.
void announce_files(const keeper::Unpacked& result);
void require_none_spared(const keeper::Unpacked& result);

// Makes a file of a job's own folder appear in `out` too, synced, and says so. If one of the result's inputs
// is in the way, `result.spared` tells of that instead.
void offer_file(const std::filesystem::path& file, const std::filesystem::path& out,
                keeper::Unpacked& result);

}  // namespace troth::cli
