// The dashboard as a web site: the page, /overview for the page, and /metrics for Prometheus.
//
// It knows nothing of sockets. A keeper serves it inside its TLS, and `troth dashboard` through a Door.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace troth::dashboard {

struct Site {
  // The cluster's answer to an "overview" with these fields, as text. What it throws becomes that of a 503.
  std::function<std::string(const nlohmann::json&)> overview;
  // A request for anything but the page's own files must show one. None if the caller is already known.
  std::vector<std::string> tokens{};
};

// Reads one HTTP request and returns the response, after which the connection must be closed.
// `receive` returns at least one byte, or throws.
[[nodiscard]] std::string answer_request(const Site& site, const std::function<std::string()>& receive);

}  // namespace troth::dashboard
