// Which machines a job leaves out, given what they report.
#include "runtime/task/machine_choice.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace troth::runtime {
namespace {

constexpr std::uint8_t mostly_idle = 40;
constexpr std::uint8_t nearly_full = 235;
constexpr std::uint32_t millisecond = 1'000'000;

std::vector<MachineReport> alike(std::size_t count, std::uint8_t busy) {
  return {
      count,
      {.round_trip_nanoseconds = 2 * millisecond, .task_nanoseconds = 200'000, .workers = 8, .busy = busy}};
}

std::vector<std::size_t> dropped(const MachineChoice& choice) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < choice.shares().size(); ++index) {
    if (choice.shares()[index].is_dropped()) indices.push_back(index);
  }
  return indices;
}

std::vector<std::size_t> dropped_after(const std::vector<MachineReport>& reports) {
  MachineChoice choice(reports.size());
  choice.update(reports);
  return dropped(choice);
}

TEST(MachineChoice, KeepsMachinesThatAreAlike) {
  EXPECT_TRUE(dropped_after(alike(32, mostly_idle)).empty());
  EXPECT_TRUE(dropped_after(alike(32, nearly_full)).empty());
}

TEST(MachineChoice, OnlyAJobThatWaitsLeavesOutSlowLinks) {
  for (const std::uint8_t busy : {mostly_idle, nearly_full}) {
    std::vector<MachineReport> reports = alike(32, busy);
    reports[5].round_trip_nanoseconds = reports[20].round_trip_nanoseconds = 6 * millisecond;
    EXPECT_EQ(dropped_after(reports),
              busy == mostly_idle ? std::vector<std::size_t>({5, 20}) : std::vector<std::size_t>());
  }
}

TEST(MachineChoice, KeepsTheMemoryThatTheJobNeeds) {
  std::vector<MachineReport> reports = alike(8, mostly_idle);
  reports[3].round_trip_nanoseconds = 12 * millisecond;
  MachineChoice choice(reports.size());
  choice.update(reports);
  EXPECT_EQ(dropped(choice), std::vector<std::size_t>{3});
  for (MachineReport& report : reports) report.memory_used = 130;
  EXPECT_TRUE(choice.update(reports));
  EXPECT_TRUE(dropped(choice).empty());
}

TEST(MachineChoice, TakesAMachineBackWhenItRecoversAndIsNeeded) {
  std::vector<MachineReport> reports = alike(8, mostly_idle);
  reports[3].round_trip_nanoseconds = 12 * millisecond;
  MachineChoice choice(reports.size());
  choice.update(reports);
  reports = alike(8, nearly_full);
  reports[3].busy = 0;
  reports[3].task_nanoseconds = 0;
  for (int survey = 0; survey < 5; ++survey) choice.update(reports);
  EXPECT_TRUE(dropped(choice).empty());
}

TEST(MachineChoice, NoiseMovesNoPlace) {
  std::vector<MachineReport> reports = alike(32, 2 * mostly_idle);
  reports[7].round_trip_nanoseconds = 12 * millisecond;
  MachineChoice choice(reports.size());
  choice.update(reports);
  for (std::uint32_t round = 0; round < 50; ++round) {
    for (std::uint32_t index = 0; index < reports.size(); ++index) {
      if (index != 7)
        reports[index].round_trip_nanoseconds = 1'800'000 + (index * 7 + round * 3) % 5 * 100'000;
    }
    EXPECT_FALSE(choice.update(reports));
  }
  EXPECT_EQ(dropped(choice), std::vector<std::size_t>{7});
}

TEST(MachineChoice, ABusySlowMachineDeclinesInProportion) {
  std::vector<MachineReport> reports = alike(4, 140);
  reports[2].task_nanoseconds *= 2;
  reports[2].busy = PlaceShare::whole;
  MachineChoice choice(reports.size());
  choice.update(reports);
  EXPECT_NEAR(choice.shares()[2].declined, PlaceShare::whole / 2.0, 1);
  EXPECT_EQ(choice.shares()[0].declined, 0);
}

TEST(MachineChoice, MachinesThatTheJobDoesNotUseStandInForNone) {
  std::vector<MachineReport> reports = alike(16, mostly_idle);
  for (std::size_t index = 8; index < reports.size(); ++index) reports[index].busy = 0;
  MachineChoice choice(reports.size());
  choice.update(reports);
  EXPECT_EQ(std::ranges::count(choice.shares(), 1, &PlaceShare::stands_in), 8);
  EXPECT_EQ(choice.shares()[8], PlaceShare{});
}

}  // namespace
}  // namespace troth::runtime
