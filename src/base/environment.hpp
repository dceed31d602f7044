// A variable as it is set. In a program, getenv() also gives a default for the counts of threads.
#pragma once

#include <unistd.h>

#include <string>
#include <string_view>
#include <vector>

namespace troth {

// Null if it is not set.
[[nodiscard]] inline char* variable(std::string_view name, char** environment = environ) {
  for (char** each = environment; each != nullptr && *each != nullptr && !name.empty(); ++each) {
    if (std::string_view(*each).starts_with(name) && (*each)[name.size()] == '=')
      return *each + name.size() + 1;
  }
  return nullptr;
}

// Each as NAME=VALUE.
[[nodiscard]] inline std::vector<std::string> variables_now() {
  std::vector<std::string> all;
  for (char** each = environ; each != nullptr && *each != nullptr; ++each) all.emplace_back(*each);
  return all;
}

}  // namespace troth
