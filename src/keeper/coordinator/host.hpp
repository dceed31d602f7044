// As much of its own Machine as a coordinator uses. It has no disks. For any thread.
#pragma once

#include "control/caller.hpp"
#include "control/loop.hpp"
#include "folder/config.hpp"
#include "keeper/membership/link_state.hpp"

namespace troth::keeper {

struct Host {
  const Member& self;
  const Config& config;
  const Caller& caller;
  Loop& loop;
  const std::atomic<bool>& leaves;
  std::atomic<bool>& abstaining;
  std::function<std::string()> cluster;  // its id

  // The exchanges that are no plain calls; see probe.hpp, link_check.hpp and blob_store.hpp.
  std::function<void(const Member&, const Json& ping, Timeout, const std::function<void(bool)>& then,
                     const Action& on_life)>
      probe;
  std::function<LinkState(const std::string& address, Timeout, Scrutiny)> try_link;
  std::function<bool(const std::string& address, const Blob&, const Sink&)> download;

  [[nodiscard]] bool uses_site_etcd() const { return !config.etcd_endpoints.empty(); }
};

}  // namespace troth::keeper
