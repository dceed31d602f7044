// A job's result as one file: a line of JSON, then the text, then each of its files.
//
//   {"format": 1, "job": ID, "life": LIFE, "text_bytes": N, "files": [{"name": NAME, "bytes": N}, ...]}
//
// launch/file_names.hpp has the form of NAME.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// `done` is the node's message, whose files are in `folder`. Throws if one is not as the message says.
void pack_result(const std::string& job, const std::string& life, const Json& done, const fs::path& folder,
                 const Sink& sink);

struct Unpacked {
  std::string text;
  std::vector<fs::path> files;
};

// Writes the result's files into `folder`, if one is given. The file must have passed its checksum.
Unpacked unpack_result(const fs::path& file, const std::optional<fs::path>& folder);

}  // namespace troth::keeper
