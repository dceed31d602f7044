// Builds the cluster tree of many points in tasks.
#pragma once

#include <troth/troth.hpp>

#include "hmatrix/assembly.hpp"

namespace hmatrix {

using NumberedPoints = troth::buffer<NumberedPoint>;

struct Clusters {
  troth::buffer<std::uint32_t> order;  // Row i of the matrix is point order[i].
  Boxes boxes;
};

// Returns at once. The pieces together hold each number below tree.unknowns once. The result is that of
// cluster_points(), or an error if a point is not finite.
troth::future<Clusters> cluster(const Tree& tree, const std::vector<troth::future<NumberedPoints>>& pieces);

troth::future<Boxes> boxes_of(const troth::future<Clusters>& clusters);

}  // namespace hmatrix
