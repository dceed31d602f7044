#include "runtime/domain/topology.hpp"

#include <utility>

namespace troth::runtime {

Topology::Topology(std::vector<Shape> domains, const std::vector<std::size_t>& keys)
    : shapes_(std::move(domains)), grids_(most_logical_machines() + 1) {
  std::uint32_t nodes = 0;
  for (const Shape& shape : shapes_) first_node_.push_back(std::exchange(nodes, nodes + shape.nodes));
  for (DomainIndex domain = 0; domain < shapes_.size(); ++domain) {
    if (domain == 0 || keys.empty() || keys[domain] != keys[domain - 1]) machines_.push_back({domain, 0});
    ++machines_.back().count;
    machine_of_.push_back(machines() - 1);
  }
  // A value crosses to about rows + columns machines, and work divides among rows * columns. A prime count
  // therefore leaves a machine to stealing rather than become a single row.
  for (std::uint32_t machines = 1; machines < grids_.size(); ++machines) {
    double best = 0;
    for (std::uint32_t rows = 1; rows * rows <= machines; ++rows) {
      const std::uint32_t columns = machines / rows;
      const double used = rows * columns;
      const double merit = used * used * used / (rows + columns);
      if (merit > best) {
        best = merit;
        grids_[machines] = {rows, columns};
      }
    }
  }
}

}  // namespace troth::runtime
