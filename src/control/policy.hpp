// The control plane's decisions. Nothing here touches a clock, a disk or the network.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "base/clock.hpp"
#include "control/failure_domains.hpp"

namespace troth::keeper {

// The subject of a Verdict on a node that was sent a signal, which anybody may have done.
inline constexpr const char* signalled = "signalled";
// With a task's name after it, the subject of a Verdict on a child process of that task's that was killed.
inline constexpr std::string_view child_of = "child of ";

inline constexpr std::chrono::milliseconds tick_period{300};
// From when it was asked for; see keeper/machine/out_folder.hpp.
inline constexpr std::chrono::seconds out_lease{5};

// What a cluster of this size adds to its timeouts. With many links some are always late, and a first packet
// to a peer can take seconds when all start sending at once. Up to 64 machines it is nothing.
[[nodiscard]] std::chrono::milliseconds allowance_for(std::size_t machines);

// How much of that a machine gets before it is given up, unless the cluster has shown that it needs more.
[[nodiscard]] unsigned spare_ticks(Duration allowance);

// Judges one link. It counts the observer's own ticks and not the time, so an observer that was paused or
// starved suspects nobody for it. Its patience grows with the gaps that the link has recently survived.
class Silence {
 public:
  void heard();
  // Returns whether the other side should now be suspected.
  [[nodiscard]] bool tick(unsigned extra_ticks = 0);
  [[nodiscard]] unsigned quiet_ticks() const { return quiet_; }
  // True after just one tick of a silence: the one that uses up half of the patience.
  [[nodiscard]] bool has_become_late() const { return quiet_ == patience() / 2 + 1; }

 private:
  [[nodiscard]] unsigned patience() const;

  unsigned quiet_ = 0;
  unsigned longest_gap_ = 0;
  unsigned gap_age_ = 0;
};

// How long the machines of a cluster have lately taken to answer a call, all in the caller's own ticks.
class Sluggishness {
 public:
  void note(const std::string& machine, std::uint64_t asked, std::uint64_t answered);
  // For how long to wait for an answer. One slow machine says nothing about the others, but two do.
  [[nodiscard]] std::uint64_t patience(std::uint64_t now) const;

 private:
  struct Answer {
    std::uint64_t took = 0;
    std::uint64_t at = 0;
  };
  std::map<std::string, Answer> slowest_;
};

// Keeps a machine out of new attempts, for longer each time that it fails soon after the last.
class Bench {
 public:
  // With `least` zero, a first failure costs nothing.
  void strike(Instant now, Duration least);
  [[nodiscard]] bool holds(Instant now) const { return now < until_; }

 private:
  unsigned strikes_ = 0;
  Instant until_;
};

// Up to `wanted` of `usable`. Placement follows a machine's position, so a newcomer fills the gap that a lost
// machine left and the survivors of `previous` keep their order.
[[nodiscard]] Names choose_machines(const Names& previous, const Names& usable, std::size_t wanted);

// Gives each of a checkpoint's parts to a domain whose machine holds it: to the one that saved it if it can,
// and otherwise to the one with the fewest. `saved_by` may be empty. Returns nothing if a part has no copy.
[[nodiscard]] std::optional<std::vector<launch::Part>> assign_parts(
    std::uint32_t parts, const Names& saved_by, const std::vector<launch::Domain>& domains,
    const std::map<std::string, std::vector<launch::Part>>& held);

using launch::partners_wanted;

// For each machine, those that get its checkpoint copies, all by position.
using Partners = std::vector<std::vector<std::uint32_t>>;

// A machine keeps the partners that it had, so that a failure elsewhere does not make everybody copy
// everything again. No part has all of its copies under one label, if there are several, or close together
// in the order. Partners form closed groups, which leaves the fewest sets of machines whose loss takes a
// part. `failure_domains` are by position too, or none.
[[nodiscard]] Partners choose_partners(Partners previous, const Names& failure_domains = {});
// The same, with distance measured in the order of labels and names, which positions leave when machines come
// and go.
[[nodiscard]] Partners choose_partners(const Names& machines, const Partners& previous,
                                       Names failure_domains = {});

struct Complaint {
  std::string from;
  std::string about;
};

// The machine whose absence mends the most broken links; among equals, the one that was in most of the
// `earlier` ones, and then the one most complained about.
[[nodiscard]] std::string blame(const std::vector<Complaint>& complaints,
                                const std::vector<Complaint>& earlier = {});

// The identity that most machines have; among equals, the earliest machine's.
[[nodiscard]] std::string prevailing_identity(const Names& identities);

void mark_safe(Tally& tally, std::int64_t epoch, std::size_t machine);
[[nodiscard]] bool all_safe(const Tally& tally, std::size_t machines);
void merge(Tally& into, const Tally& other);

}  // namespace troth::keeper
