// What every record is made of, and the versions of their formats.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#define TROTH_JSON NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

namespace troth::keeper {

using Json = nlohmann::json;
using Names = std::vector<std::string>;

// The version of every message, catalog record and file that a keeper writes.
inline constexpr int format_version = 1;
// Keepers work together only if they have the same. Those of 1 do not stand once a later one has coordinated.
inline constexpr int keeper_protocol = 5;

// A keeper refuses a request of any other format. One of another release would ignore part of a job, or its
// client part of a result. But any release may look at a cluster, and stop it.
inline int format_of_request(std::string_view type) {
  return type == "submit" || type == "wait" ? keeper_protocol : format_version;
}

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
