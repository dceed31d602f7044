// Which machines a job seats and which it leaves out, given what they report.
#include "runtime/place/machine_choice.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace troth::runtime {
namespace {

constexpr std::uint8_t mostly_idle = 40;
constexpr std::uint8_t nearly_full = 235;
constexpr std::uint32_t millisecond = 1'000'000;

std::vector<MachineReport> alike(std::size_t count, std::uint8_t busy) {
  return {count,
          {.round_trip_nanoseconds = 2 * millisecond,
           .task_nanoseconds = 200'000,
           .late_nanoseconds = 150'000,
           .cores = 8,
           .busy = busy}};
}

// The higher a machine's number, the later it runs its threads.
std::vector<MachineReport> graded(std::size_t count, std::uint8_t busy) {
  std::vector<MachineReport> reports = alike(count, busy);
  for (std::uint32_t index = 0; index < count; ++index) reports[index].late_nanoseconds += index * 20'000;
  return reports;
}

std::set<DomainIndex> seated(const MachineChoice& choice, Tier tier) {
  return {choice.seats(tier).begin(), choice.seats(tier).end()};
}

std::set<DomainIndex> from_to(DomainIndex begin, DomainIndex end) {
  const auto numbers = std::views::iota(begin, end);
  return {numbers.begin(), numbers.end()};
}

std::vector<std::uint32_t> held_by(DomainIndex begin, DomainIndex end, std::size_t machines) {
  std::vector<std::uint32_t> places(machines);
  std::fill(places.begin() + begin, places.begin() + end, 60);
  return places;
}

bool has_seats_after(const std::vector<MachineReport>& reports) {
  MachineChoice choice(reports.size());
  choice.update(reports);
  return !choice.seats(Tier::soon).empty() || !choice.seats(Tier::later).empty();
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

std::set<DomainIndex> resting_after(const std::vector<MachineReport>& reports,
                                    Habits habits = {.places = false, .spreads = true}) {
  MachineChoice choice(reports.size());
  choice.update(reports, habits);
  std::set<DomainIndex> indices;
  for (DomainIndex index = 0; index < reports.size(); ++index) {
    if (choice.shares()[index].rests()) indices.insert(index);
  }
  return indices;
}

TEST(MachineChoice, RestsOnlyNoisyMachinesThatAJobWithNoPlacesCanSpare) {
  const auto noisy_from = [](DomainIndex first, std::uint8_t busy) {
    std::vector<MachineReport> reports = alike(32, busy);
    for (DomainIndex index = first; index < 32; ++index) reports[index].late_nanoseconds = index * 100'000;
    return reports;
  };
  EXPECT_EQ(resting_after(noisy_from(28, mostly_idle)), from_to(28, 32));
  EXPECT_EQ(resting_after(noisy_from(10, mostly_idle)), from_to(16, 32));
  EXPECT_EQ(resting_after(noisy_from(10, 75)), from_to(24, 32));
  EXPECT_TRUE(resting_after(noisy_from(28, nearly_full)).empty());
  EXPECT_TRUE(resting_after(alike(32, mostly_idle)).empty());
  EXPECT_TRUE(resting_after(noisy_from(28, mostly_idle), {}).empty());
}

TEST(MachineChoice, SeatsTheQuietestForWhatIsDueSoonAndTheNoisiestForNothing) {
  MachineChoice choice(32);
  EXPECT_TRUE(choice.update(graded(32, mostly_idle)));
  EXPECT_EQ(seated(choice, Tier::soon), from_to(0, 10));
  EXPECT_EQ(seated(choice, Tier::later), from_to(12, 28));
  EXPECT_TRUE(dropped(choice).empty());
  EXPECT_FALSE(choice.update(graded(32, mostly_idle)));
}

TEST(MachineChoice, SeatsNobodyWhereMachinesAreAlikeOrAllNeeded) {
  EXPECT_FALSE(has_seats_after(alike(32, mostly_idle)));
  EXPECT_FALSE(has_seats_after(graded(32, PlaceShare::whole / 2 + 1)));
  EXPECT_FALSE(has_seats_after(graded(8, mostly_idle)));
  std::vector<MachineReport> reports = graded(32, mostly_idle);
  reports[3].memory_used = 150;
  EXPECT_FALSE(has_seats_after(reports));
  reports = graded(32, mostly_idle);
  for (MachineReport& report : reports) report.cores = 1;
  EXPECT_FALSE(has_seats_after(reports));
}

TEST(MachineChoice, SeatsFollowMachinesThatChange) {
  std::vector<MachineReport> reports = graded(32, mostly_idle);
  MachineChoice choice(reports.size());
  for (int survey = 0; survey < 100; ++survey) choice.update(reports);
  std::vector<DomainIndex> expected(choice.seats(Tier::soon).begin(), choice.seats(Tier::soon).end());
  std::ranges::replace(expected, 2, 10);
  reports[2].late_nanoseconds = 2 * millisecond;
  for (int survey = 0; survey < 15; ++survey) choice.update(reports);
  EXPECT_TRUE(std::ranges::equal(choice.seats(Tier::soon), expected));
  EXPECT_FALSE(seated(choice, Tier::later).contains(2));
  reports[2].late_nanoseconds = 100'000;
  for (int survey = 0; survey < 100; ++survey) choice.update(reports);
  EXPECT_TRUE(seated(choice, Tier::soon).contains(2));
}

TEST(MachineChoice, AfterARestoreWhatIsDueSoonKeepsOffMachinesThatHoldTheRest) {
  std::vector<MachineReport> reports = alike(16, mostly_idle);
  for (DomainIndex index = 8; index < 16; ++index)
    reports[index].late_nanoseconds = index < 14 ? 170'000 : 900'000;
  MachineChoice choice(reports.size());
  choice.note_held(held_by(0, 8, 16));
  choice.resume();
  for (int survey = 0; survey < 8; ++survey) choice.update(reports);
  EXPECT_EQ(seated(choice, Tier::soon), from_to(8, 13));
  EXPECT_EQ(seated(choice, Tier::later), from_to(0, 8));
}

TEST(MachineChoice, AMachineThatHoldsLaterPlacesMovesUpOnlyIfFarQuieter) {
  for (const std::uint32_t late : {450'000, 2'000'000}) {
    std::vector<MachineReport> reports = graded(32, mostly_idle);
    MachineChoice choice(reports.size());
    choice.update(reports);
    choice.note_held(held_by(12, 28, 32));
    reports[12].late_nanoseconds = 250'000;
    for (const DomainIndex index : {9, 10, 11}) reports[index].late_nanoseconds = late;
    for (int survey = 0; survey < 100; ++survey) choice.update(reports);
    EXPECT_EQ(seated(choice, Tier::soon).contains(12), late > millisecond);
  }
}

TEST(MachineChoice, WhatIsDueSoonAvoidsAMachineWhosePacketsAloneAreLate) {
  std::vector<MachineReport> reports = graded(32, mostly_idle);
  reports[9].round_trip_nanoseconds = 4 * millisecond;
  MachineChoice choice(reports.size());
  choice.update(reports);
  EXPECT_TRUE(seated(choice, Tier::later).contains(9));
}

TEST(MachineChoice, ABusyTierGetsMoreSeats) {
  std::vector<MachineReport> reports = graded(32, mostly_idle);
  MachineChoice choice(reports.size());
  choice.update(reports);
  for (DomainIndex index = 0; index < reports.size(); ++index) reports[index].busy = index < 10 ? 240 : 10;
  choice.update(reports);
  EXPECT_GT(choice.seats(Tier::soon).size(), 15);
}

TEST(MachineChoice, ACrippledMachineHasNoSeatHoweverPunctualItsThreads) {
  std::vector<MachineReport> reports = graded(32, mostly_idle);
  reports[0].round_trip_nanoseconds = 12 * millisecond;
  MachineChoice choice(reports.size());
  choice.update(reports);
  EXPECT_EQ(dropped(choice), std::vector<std::size_t>{0});
  EXPECT_EQ(seated(choice, Tier::soon), from_to(1, 11));
  for (MachineReport& report : reports) report.late_nanoseconds = 150'000;
  EXPECT_TRUE(has_seats_after(reports));
}

TEST(MachineChoice, ABusyCoreDoesNotMakeAMachineOfOneCoreLookCrippled) {
  std::vector<MachineReport> reports = alike(64, mostly_idle);
  for (MachineReport& report : reports) report.cores = 1;
  reports[5].round_trip_nanoseconds = 8 * millisecond;
  reports[6].round_trip_nanoseconds = 22 * millisecond;
  EXPECT_EQ(dropped_after(reports), std::vector<std::size_t>{6});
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
  EXPECT_EQ(std::ranges::count(choice.shares(), PlaceShare::Use::full, &PlaceShare::use), 8);
  EXPECT_EQ(choice.shares()[8], PlaceShare{});
}

}  // namespace
}  // namespace troth::runtime
