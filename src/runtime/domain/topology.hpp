// The shape of an attempt's cluster.
#pragma once

#include <cstdint>
#include <vector>

namespace troth::runtime {

using DomainIndex = std::uint32_t;

struct Location {
  DomainIndex domain = 0;
  std::uint32_t node = 0;  // within the domain
};

class Topology {
 public:
  struct Shape {
    std::uint32_t nodes = 1;
    std::uint32_t workers = 1;  // for each node
  };
  struct Grid {
    std::uint32_t rows = 1;
    std::uint32_t columns = 1;
  };

  struct Range {
    DomainIndex first = 0;
    std::uint32_t count = 0;
  };

  // `keys` has one for each domain, which neighbours on one machine share. If empty, none do.
  explicit Topology(std::vector<Shape> domains, const std::vector<std::size_t>& keys = {});

  [[nodiscard]] std::uint32_t domains() const { return static_cast<std::uint32_t>(shapes_.size()); }
  [[nodiscard]] std::uint32_t machines() const { return static_cast<std::uint32_t>(machines_.size()); }
  [[nodiscard]] std::uint32_t machine_of(DomainIndex domain) const { return machine_of_[domain]; }
  [[nodiscard]] Range domains_of(std::uint32_t machine) const { return machines_[machine]; }
  // At most a quarter of the logical machines are vacant; see logical_machines.hpp.
  [[nodiscard]] std::uint32_t most_logical_machines() const { return domains() + domains() / 3; }
  [[nodiscard]] const Shape& shape(DomainIndex domain) const { return shapes_[domain]; }
  [[nodiscard]] std::uint32_t node_number(Location where) const {
    return first_node_[where.domain] + where.node;
  }
  // Over which tiles are dealt.
  [[nodiscard]] Grid grid(std::uint32_t logical_machines) const { return grids_[logical_machines]; }

 private:
  std::vector<Shape> shapes_;
  std::vector<std::uint32_t> first_node_;  // by domain
  std::vector<std::uint32_t> machine_of_;  // by domain
  std::vector<Range> machines_;
  std::vector<Grid> grids_;  // by number of logical machines
};

}  // namespace troth::runtime
