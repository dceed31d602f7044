// A variable as it is set. In a program, getenv() also gives a default for the counts of threads.
#pragma once

#include <unistd.h>

#include <string_view>

namespace troth {

// Null if it is not set.
[[nodiscard]] inline char* variable(std::string_view name, char** environment = environ) {
  for (char** each = environment; each != nullptr && *each != nullptr && !name.empty(); ++each) {
    if (std::string_view(*each).starts_with(name) && (*each)[name.size()] == '=')
      return *each + name.size() + 1;
  }
  return nullptr;
}

}  // namespace troth
