// The names of a result's files, which are bytes, in JSON, which holds only UTF-8.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace troth::launch {

[[nodiscard]] inline bool is_utf8(const std::string& text) {
  const nlohmann::json value = text;
  using Handler = nlohmann::json::error_handler_t;
  return value.dump(-1, ' ', false, Handler::ignore) == value.dump(-1, ' ', false, Handler::replace);
}

// A string, or for a name that is not UTF-8 the array of its bytes.
[[nodiscard]] inline nlohmann::json encode_name(const std::string& name) {
  if (is_utf8(name)) return name;
  return std::vector<unsigned char>(name.begin(), name.end());
}

[[nodiscard]] inline std::string decode_name(const nlohmann::json& name) {
  if (name.is_string()) return name.get<std::string>();
  const auto bytes = name.get<std::vector<unsigned char>>();
  return {bytes.begin(), bytes.end()};
}

}  // namespace troth::launch
