// Where a keeper listens, the address that it gives the others, and whether its --join names itself.
#pragma once

#include "control/addresses.hpp"
#include "folder/config.hpp"

namespace troth::keeper {

struct Station {
  std::string listen_host;
  std::string advertised_host;
  Listener listener;

  [[nodiscard]] std::string address() const { return Endpoint{advertised_host, listener.port}.text(); }
};

// Throws if the machines that it is meant for could not reach it.
[[nodiscard]] Station open_station(const Config& config);

enum class FirstJoin : std::uint8_t { none, itself, another, unresolved };

// Whom the first --join address names. A name may have gone with its machine, or may not exist yet.
[[nodiscard]] FirstJoin find_first_join(const Config& config, const std::string& own_address);

// Why a machine at `other` cannot be in a cluster with one at `own`, or "" if it can.
[[nodiscard]] std::string loopback_clash(const std::string& own, const std::string& other);

}  // namespace troth::keeper
