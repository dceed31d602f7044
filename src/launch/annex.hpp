// An *annex* is a file that a job leaves beside its result, such as one of that result's segments. Keepers
// keep it as they do a result. Its first line says whose it is, so that it is known without a catalog.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace troth::launch {

inline constexpr std::string_view annex_start = R"({"annex":")";

// Requires: every key of `more` sorts after "annex".
[[nodiscard]] inline std::string annex_line(const std::string& kind, const std::string& job,
                                            const std::string& life,
                                            nlohmann::json more = nlohmann::json::object()) {
  more.update({{"annex", kind}, {"job", job}, {"life", life}});
  return more.dump() + '\n';
}

}  // namespace troth::launch
