// A host and a port as one text: HOST:PORT, with an IPv6 address in brackets.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace troth {

[[nodiscard]] inline bool is_ipv6(std::string_view host) { return std::ranges::count(host, ':') > 1; }

[[nodiscard]] inline std::string join_port(const std::string& host, unsigned port) {
  return (is_ipv6(host) ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

struct HostAndPort {
  std::string host;
  std::string port;  // "0" if there is none; not checked
};

[[nodiscard]] inline HostAndPort split_port(const std::string& text) {
  if (text.starts_with('[') && text.ends_with(']')) return {text.substr(1, text.size() - 2), "0"};
  if (const std::size_t end = text.find("]:"); text.starts_with('[') && end != std::string::npos)
    return {text.substr(1, end - 1), text.substr(end + 2)};
  const std::size_t colon = text.find(':');
  if (colon == std::string::npos || is_ipv6(text)) return {text, "0"};
  return {text.substr(0, colon), text.substr(colon + 1)};
}

}  // namespace troth
