// Which environment variables must be the same on every machine, and in what sense.
#pragma once

#include <string>

namespace troth::runtime {

// Any other must agree once it is read, since nothing shows whether it steers arithmetic.
[[nodiscard]] bool may_differ(const char* name);

// The same on two machines if their values count as equal. It gives away no value, since one may be a secret.
[[nodiscard]] std::string setting_of(const char* name);
// The same, for every variable that must agree.
[[nodiscard]] std::string setting_of_all();

}  // namespace troth::runtime
