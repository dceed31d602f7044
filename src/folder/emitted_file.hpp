// Writing a job's emitted files where its result's files go.
#pragma once

#include "folder/result_file.hpp"

namespace troth::keeper {

// It calls `begin` for each copy that it tries, which returns where the bytes go. It throws if none is sound.
using EmittedBytes = std::function<void(const std::function<Sink()>& begin)>;

// Writes one, whole and synced, and returns where. It takes the place of none of the result's inputs or
// files: it gets a spare name instead, and `result.spared` says so.
fs::path write_emitted(const fs::path& folder, const std::string& name, const EmittedBytes& bytes,
                       Unpacked& result, const Staging& staging = {});

// Adds to `result.spared` unless `listed`, which has hashes by name, is just the files that the result was
// made with. They can differ after a restore.
void check_emitted_files(Unpacked& result, const std::map<std::string, std::string>& listed);

}  // namespace troth::keeper
