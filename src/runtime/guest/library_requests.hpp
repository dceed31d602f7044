// What the program asks dlopen() for, and what the loader would give it now.
#pragma once

#include <set>
#include <string>

#include "runtime/job/opened_libraries.hpp"

namespace troth::runtime {

// Call the first once, before any task. The second then gives what this process has asked for since, whether
// or not it was found.
void watch_library_requests();
[[nodiscard]] std::set<LibraryRequest> library_requests();

struct FoundFiles {
  std::set<std::string> paths;  // the program's own libraries are among them
  bool can_load = false;        // nothing that they need is missing
};

// None of their code runs. Throws std::runtime_error if the loader cannot be asked.
[[nodiscard]] FoundFiles files_found_for(const LibraryRequest& request);

}  // namespace troth::runtime
