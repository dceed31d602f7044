// Which environment variables must be the same on every machine, and in what sense.
#pragma once

#include <string>

namespace troth::runtime {

// It says where a process is, and not how it should compute.
[[nodiscard]] bool is_about_the_machine(const char* name);

// It belongs to a numerical library, or speaks of kernels or instructions.
[[nodiscard]] bool names_kernels(const char* name);

// The same on two machines if their values count as equal. It gives away no value, since one may be a secret.
[[nodiscard]] std::string setting_of(const char* name);

}  // namespace troth::runtime
