// What every record is made of, and the versions of their formats.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "launch/protocol.hpp"

#define TROTH_JSON NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

namespace troth::keeper {

using Json = nlohmann::json;
using Names = std::vector<std::string>;

// Of catalog records and stored files. Messages go by launch::protocol.
inline constexpr int format_version = 1;

// A file known by its content.
struct Blob {
  std::string hash;
  std::uint64_t bytes = 0;
};
TROTH_JSON(Blob, hash, bytes)

// Text that is not UTF-8, such as part of a backtrace, is replaced rather than refused.
inline std::string to_text(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace troth::keeper
