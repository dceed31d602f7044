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
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "catalog/service.hpp"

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

// An era that the operator had founded without some of the voters before it. Or one that was founded past a
// rival, which names no voters and settles the matter.
struct Override {
  std::string token;      // of that era
  std::uint64_t era = 0;  // of the layout that it was founded from
  std::uint64_t revision = 0;
  std::vector<std::string> voters;  // of that layout, each of whom stayed or was given up
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Override, token, era, revision, voters)

// An earlier era, as far as it had come in the copy that the next was founded from.
struct Origin {
  std::string token;
  std::uint64_t era = 0;
  std::uint64_t revision = 0;
  std::pair<std::uint64_t, std::uint64_t> position;  // as in Inventory
  std::string digest;                                // by Options::digest
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Origin, token, era, revision, position, digest)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Split, id, former, left, era, revision)

// The machines that the operator has given up, each with the era in which that was.
using Forgotten = std::map<std::string, std::uint64_t>;

struct Layout {
  std::uint64_t era = 0;       // 0 before there is a catalog
  std::string token;           // tells apart two tries at founding the same era
  std::uint64_t revision = 0;  // grows as etcd's members change
  bool etcd = false;           // otherwise files, and the first holder answers
  std::vector<Holder> holders;
  // These are handed down from era to era.
  Holder
      last_alone;  // the last machine to be the only holder, whose disk of that time would answer by itself
  Override last_override;
  std::vector<Origin> origins;  // oldest first; see add_origin()
  Forgotten forgotten;          // grows within an era too, by word of mouth
  std::vector<Split> splits;    // oldest first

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

  // Whether `other` comes from an override by a machine that had fallen behind this layout, so far that
  // the operator never gave up on most of its voters.
  [[nodiscard]] bool is_bypassed_by(const Layout& other) const {
    const Override& fork = other.last_override;
    const auto unasked = [&](const Holder& voter) {
      return std::ranges::count(fork.voters, voter.machine) == 0;
    };
    return !fork.voters.empty() && fork.token != last_override.token &&
           std::tie(era, revision) > std::tie(fork.era, fork.revision) &&
           std::cmp_greater_equal(std::ranges::count_if(voters(), unasked), quorum());
  }

  // Whether `other` is of the side that the operator gave up, whatever era that had reached.
  [[nodiscard]] bool overrules(const Layout& other) const {
    return std::tie(other.last_override.era, other.last_override.token) <
               std::tie(last_override.era, last_override.token) &&
           !other.is_bypassed_by(*this);
  }

  // Below every version given in this era, and above every version of an earlier one.
  [[nodiscard]] Version version_base() const { return era << 40U; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Layout, era, token, revision, etcd, holders, last_alone,
                                                last_override, origins, forgotten, splits)

// What a machine says of itself in every message.
struct View {
  Holder offer;           // how it would appear in a layout, with the next seat that it will accept
  bool has_etcd = false;  // in a version that will do, and room for it
  bool full = false;      // its disk has no room to write the records again
  std::string seat;       // the one it has now, or ""
  std::string copy;       // the token of the era of its copy, or "" if it has none
  bool starting = false;  // its etcd is new, and cannot be expected to answer yet
  bool working = false;   // its etcd has lately answered with a quorum behind it
  bool falters = false;   // it has, but not the last time that it was asked
  bool doubts = false;    // a holder may be about to be removed, or just have been
  std::string trouble;    // why its last seat failed, or its last handover
  std::string disputant;  // a machine that it has lately heard dispute the catalog
  std::string concedes;   // the token of an origin, if its copy has nothing that a fork from there lacks
  bool leaving = false;   // it will soon stop, so another machine should hold the catalog in its place
  std::string failure_domain;

  bool operator==(const View&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(View, offer, has_etcd, full, seat, copy, starting, working,
                                                falters, doubts, trouble, disputant, concedes, leaving,
                                                failure_domain)

// MessagePack, because keys and values are any bytes.
inline std::string encode(const json& message) {
  std::string bytes;
  json::to_msgpack(message, bytes);
  return bytes;
}

inline json decode(const std::string& bytes) { return json::from_msgpack(bytes); }

}  // namespace troth::catalog
