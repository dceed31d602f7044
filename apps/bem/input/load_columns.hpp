// Which columns of a table are right-hand sides, which are their imaginary parts, and which are neither.
#pragma once

#include <optional>

#include "bem/input/table.hpp"
#include "bem/mesh.hpp"

namespace bem {

struct LoadColumns {
  std::size_t real;
  std::optional<std::size_t> imaginary;
};

// Whether a name makes a comment a header: it names a role, a position or an angle.
bool names_a_column(std::string_view name);

// Whether it speaks of an imaginary part or a phase.
bool names_a_part(std::string_view text);

// Whether these are the tags of the mesh's cells or points, in any order.
bool are_tags(std::vector<double> numbers, const Mesh& mesh);

// `roles` has the user's word for each column, "re", "im" or "skip", or else the header decides.
std::vector<LoadColumns> find_loads(const Source& source, const Table& table, const Mesh& mesh,
                                    const std::vector<std::string>& roles);

// Rows are taken by their position, which numbers out of order would contradict. So would a mesh's own tags
// in another order than the mesh has them.
void check_order(const Source& source, Table rows, std::size_t column, const Mesh& mesh);

}  // namespace bem
