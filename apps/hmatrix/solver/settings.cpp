#include "hmatrix/solver/settings.hpp"

#include <fmt/format.h>

#include <troth/error.hpp>

namespace hmatrix {

void Settings::check(std::size_t unknowns) const {
  const auto require = [](const char* name, double value, Limits limits) {
    if (!(value >= limits.least && value <= limits.most))
      throw troth::error(fmt::format("{} is {:.9g}, and must be from {:.9g} to {:.9g}", name, value,
                                     limits.least, limits.most));
  };
  require("the number of points", static_cast<double>(unknowns), {1, most_unknowns});
  require("tolerance", tolerance, tolerances);
  require("max_rank", max_rank, max_ranks);
  require("leaf_size", leaf_size, leaf_sizes);
  require("panel_size", panel_size, panel_sizes);
  require("terms", terms, term_counts);
  require("eta", eta, etas);
}

}  // namespace hmatrix
