#include "hmatrix/solver/team.hpp"

#include <gtest/gtest.h>

namespace hmatrix {
namespace {

constexpr Demand seafloor{.unknowns = 524'288, .bytes = 6e9, .factoring = 70, .residuals = 15};
// A kernel that is not declared smooth, all of whose entries are read.
constexpr Demand undeclared{.unknowns = 524'288, .bytes = 6e9, .factoring = 2800, .residuals = 2700};

constexpr Supply cluster(std::uint32_t cores, double round_trip, double bytes = 256e9) {
  return {.machines = 32, .cores = cores, .bytes = bytes, .round_trip = round_trip};
}

TEST(SolverTeam, LargeMachinesShareMuchWorkButNotLittle) {
  EXPECT_GT(machines_for(undeclared, cluster(64, 50e-6)), 4U);
  EXPECT_EQ(machines_for(seafloor, cluster(64, 50e-6)), 1U);
}

TEST(SolverTeam, ASlowNetworkIsWorthItOnlyForMuchWork) {
  EXPECT_GT(machines_for(seafloor, cluster(4, 50e-6)), 1U);
  EXPECT_EQ(machines_for(seafloor, cluster(4, 2e-3)), 1U);
  EXPECT_GT(machines_for(undeclared, cluster(4, 2e-3)), 4U);
}

TEST(SolverTeam, ASmallSystemStaysOnOneMachine) {
  EXPECT_EQ(
      machines_for({.unknowns = 500, .bytes = 2e6, .factoring = 5e-3, .residuals = 1e-3}, cluster(1, 0)), 1U);
}

TEST(SolverTeam, MemoryComesBeforeTime) {
  EXPECT_GE(machines_for(seafloor, cluster(64, 0.1, 1e9)), 9U);
  EXPECT_EQ(machines_for(seafloor, cluster(64, 0.1, 1e6)), 32U);
}

}  // namespace
}  // namespace hmatrix
