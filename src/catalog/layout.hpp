// Where the catalog is. The words here are used throughout this folder.
//
// An *era* is one life of a backend, founded from a table of records. A *holder* is a machine that has the
// records in that era, and its *seat* is its identity there: a name that its process made up.
//
// Invariants:
// 1. A seat is taken once, by the process that named it, and never outlives that process. So nothing votes or
//    answers from a disk that an earlier process wrote, which might be old. Such disks only found new eras.
//    (The exception is a machine that has never had company.)
// 2. `holders` includes every machine that votes: one is marked before it is promoted, and dropped only
//    after it was removed.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <tuple>
#include <vector>

#include "base/clock.hpp"
#include "catalog/store.hpp"

namespace troth::catalog {

using nlohmann::json;
using namespace std::chrono_literals;

inline Instant now() { return std::chrono::steady_clock::now(); }

struct Holder {
  std::string machine;
  std::string seat;
  std::string contact;  // its service, as "address:port"
  std::string client;   // its etcd's two addresses
  std::string peer;
  bool voter = true;     // it may have been promoted
  bool promoted = true;  // it certainly has

  bool operator==(const Holder&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holder, machine, seat, contact, client, peer, voter, promoted)

struct Layout {
  std::uint64_t era = 0;       // 0 before there is a catalog
  std::string token;           // tells apart two tries at founding the same era
  std::uint64_t revision = 0;  // grows as etcd's members change
  bool etcd = false;           // otherwise files, and the first holder answers
  std::vector<Holder> holders;

  [[nodiscard]] bool newer_than(const Layout& other) const {
    return std::tie(era, token, revision) > std::tie(other.era, other.token, other.revision);
  }

  [[nodiscard]] const Holder* find(const std::string& machine) const {
    const auto found = std::ranges::find(holders, machine, &Holder::machine);
    return found == holders.end() ? nullptr : &*found;
  }

  [[nodiscard]] std::vector<Holder> voters() const {
    std::vector<Holder> result;
    std::ranges::copy_if(holders, std::back_inserter(result), &Holder::voter);
    return result;
  }

  // How many holders sync a write before it counts.
  [[nodiscard]] std::size_t quorum() const { return etcd ? voters().size() / 2 + 1 : holders.size(); }

  // Below every version given in this era, and above every version of an earlier one.
  [[nodiscard]] Version version_base() const { return era << 40U; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Layout, era, token, revision, etcd, holders)

// What a machine says of itself in every message.
struct View {
  Holder offer;  // how it would appear in a layout, with the next seat that it will accept
  bool has_etcd = false;
  std::string seat;       // the one it has now, or ""
  bool starting = false;  // its etcd is new, and cannot be expected to answer yet
  bool working = false;   // its etcd has lately answered with a quorum behind it
  std::string trouble;    // why its last seat failed, or its last handover

  bool operator==(const View&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(View, offer, has_etcd, seat, starting, working, trouble)

// MessagePack, because keys and values are any bytes.
inline std::string encode(const json& message) {
  std::string bytes;
  json::to_msgpack(message, bytes);
  return bytes;
}

inline json decode(const std::string& bytes) { return json::from_msgpack(bytes); }

}  // namespace troth::catalog
