// Compression, for records that have outgrown their room on a full disk.
#pragma once

#include <string>
#include <string_view>

namespace troth::catalog {

[[nodiscard]] std::string deflate(std::string_view plain);

// Ignores whatever follows the end. Throws std::runtime_error if there is none.
[[nodiscard]] std::string inflate(std::string_view deflated);

}  // namespace troth::catalog
