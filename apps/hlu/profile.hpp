// The command line that troth-hlu and troth-hlu-check share, and the problem that it names.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <map>
#include <string>

#include "hmatrix/kernels.hpp"

namespace hlu {

struct Job {
  uint32_t unknowns = 0;
  uint64_t seed = 1;
  uint32_t systems = 1;
};

inline constexpr uint32_t kLeafSize = 64;
inline constexpr uint32_t kPanelSize = 512;
inline constexpr uint32_t kHotPivots = 16;

inline hmatrix::Layout layout_for(uint32_t unknowns) {
  return {.tree = hmatrix::make_tree(unknowns, kLeafSize, kPanelSize),
          .eta = 2,
          .low_rank_terms = 3,
          .dense_terms = 8,
          .fan_in = 2};
}

// The middle leaf of each sixteenth of the diagonal.
inline hmatrix::Cluster hot_pivot(const hmatrix::Tree& tree, uint32_t index) {
  return {tree.leaf_level, ((2 * index + 1) << tree.leaf_level) / (2 * kHotPivots)};
}

inline void add_options(CLI::App& app, Job& job) {
  static const std::map<std::string, uint32_t> profiles{
      {"tiny", 4096}, {"small", 32768}, {"medium", 262144}, {"tidewell", 2097152}};
  CLI::Option_group* size = app.add_option_group("Size");
  size->add_option_function<std::string>(
          "--profile", [&job](const std::string& name) { job.unknowns = profiles.at(name); },
          "The problem's size")
      ->check(CLI::IsMember(profiles));
  size->add_option("--unknowns", job.unknowns, "Any other size")->check(CLI::Range(1024U, 1U << 24));
  size->require_option(1);
  app.add_option("--seed", job.seed, "Chooses the seafloor and the data")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  app.add_option("--systems", job.systems, "How many independent systems to solve")
      ->check(CLI::Range(1U, 1U << 20))
      ->capture_default_str();
}

}  // namespace hlu
