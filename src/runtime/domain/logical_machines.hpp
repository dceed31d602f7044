// The node that a team and a place mean, kept the same from one attempt to the next.
//
// Teams and places refer to *logical machines*. At first each domain has the logical machine of its own
// index. After a restore it has the logical machine of its own part, so work stays with the saved values. A
// lost machine's logical machine is *vacant*, and goes into checkpoints with the domain that loaded its part.
// Then:
//
// 1. A team with nothing but vacant logical machines takes refuge on other machines: one, or several if it is
// wide.
// 2. Any other team deals a vacant logical machine's places in turn to its occupied ones, and counts only
// those.
// 3. A domain that loaded nothing takes a vacant logical machine with its number of nodes. If there is none,
// or over a
//    quarter are vacant, the logical machines are drawn afresh.
#pragma once

#include <span>

#include "runtime/domain/topology.hpp"
#include "troth/hints.hpp"

namespace troth::runtime {

// A stretch of the cluster, in 2^-32 parts of its logical machines' nodes, so that it survives a change of
// members.
struct Team {
  std::uint32_t first = 0;
  std::uint32_t last = UINT32_MAX;

  [[nodiscard]] Team divided(team share) const;
  [[nodiscard]] bool is_whole() const { return first == 0 && last == UINT32_MAX; }
  [[nodiscard]] double share() const { return (1.0 + last - first) / 0x1p32; }
  friend bool operator==(const Team&, const Team&) = default;
};

// What a checkpoint keeps of a logical machine.
struct Holding {
  std::uint16_t logical = 0;
  std::uint16_t nodes = 0;
  std::uint16_t vacant = 0;
  std::uint16_t domain = 0;  // that occupies it, or else saves it
};

class LogicalMachines {
 public:
  struct LogicalMachine {
    std::uint32_t first_node;
    std::uint32_t occupied_before;
    std::uint32_t occupied_nodes_before;
    Holding held;
  };

  // Its tables go in memory that the domain's nodes share: a row more than the most logical machines, and one
  // a domain.
  LogicalMachines(const Topology& topology, std::span<LogicalMachine> rows,
                  std::span<std::uint32_t> logical_of_domain);

  [[nodiscard]] std::vector<Holding> held_by(DomainIndex domain) const;
  // Takes a whole checkpoint's holdings, each with the domain that has now loaded it.
  // Returns false if the logical machines are drawn afresh instead. Requires: no task has run here yet.
  bool inherit(std::vector<Holding> holdings);

  [[nodiscard]] std::uint32_t occupied_by(DomainIndex domain) const { return logical_of_domain_[domain]; }
  // Vacant ones too.
  [[nodiscard]] std::uint32_t logical_machines_in(Team team) const;
  [[nodiscard]] std::uint32_t machines_in(Team team) const;
  [[nodiscard]] std::uint32_t nodes_in(Team team) const;
  [[nodiscard]] bool contains(Team team, DomainIndex domain) const;
  // The team of all the domain's nodes.
  [[nodiscard]] Team team_of(DomainIndex domain) const;
  // A place that names nothing means the team's first node.
  [[nodiscard]] Location locate(Team team, place where) const;
  // The number that on_node takes for this node in the root's team.
  [[nodiscard]] std::uint32_t node_number(Location where) const;

 private:
  struct Range {
    std::uint32_t begin;
    std::uint32_t end;

    [[nodiscard]] std::uint32_t size() const { return end - begin; }
  };
  struct Stretch {
    Range nodes;
    Range logical_machines;
  };

  [[nodiscard]] bool choose_occupants(std::span<Holding> holdings) const;
  void lay_out(std::span<const Holding> holdings);
  [[nodiscard]] Stretch stretch_of(Team team) const;
  [[nodiscard]] Range refuge(std::uint64_t middle, std::uint64_t width) const;
  [[nodiscard]] Stretch whole(Range logical_machines) const;
  [[nodiscard]] std::uint32_t logical_of(std::uint32_t node) const;
  [[nodiscard]] std::uint32_t occupied_nodes_before(std::uint32_t node) const;
  [[nodiscard]] std::uint32_t all_nodes() const { return rows_[count_].first_node; }

  const Topology& topology_;
  std::span<LogicalMachine> rows_;  // the one after the last has the totals
  std::span<std::uint32_t> logical_of_domain_;
  std::uint32_t count_ = 0;
};

}  // namespace troth::runtime
