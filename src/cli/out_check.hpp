// A backup can bring back a done job whose `--out` another run of it has written to since.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Has a keeper look at the folder of an ended job, and adds to the `error` of its report's `out`.
void check_out_folder(Client& client, Json& job);

}  // namespace troth::cli
