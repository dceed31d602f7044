#include "control/failure_domains.hpp"

#include <gtest/gtest.h>

#include <random>

#include "control/policy.hpp"
#include "keeper/coordinator/files/copy_rota.hpp"

namespace troth::keeper {
namespace {

using Labeller = std::function<std::string(std::size_t)>;

Locations cluster_of(std::size_t count, const Labeller& label = {}) {
  Locations all;
  for (std::size_t number = 0; number < count; ++number)
    all.push_back({std::string("m").append(std::to_string(number)), label ? label(number) : ""});
  return all;
}

std::size_t number_in(const std::string& machine) { return std::stoul(machine.substr(1)); }

Partners partners_in(const Locations& all, const Partners& previous) {
  Names machines;
  Names labels;
  for (const auto& [machine, label] : all) {
    machines.push_back(machine);
    labels.push_back(label);
  }
  return choose_partners(machines, previous, labels);
}

TEST(Partners, NoLabelHasEveryCopyOfAPartEvenIfItHadBefore) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (const std::size_t count : {2U, 3U, 7U, 64U, 72U, 300U, 2000U}) {
    const Partners unlabelled = partners_in(cluster_of(count), Partners(count));
    for (const Labeller& label : std::vector<Labeller>{
             [&](std::size_t number) { return std::to_string(3 * number / count); },
             [](std::size_t number) { return std::to_string(number % 2); },
             [&](std::size_t number) { return std::to_string(number < 2 ? number : random() % 3); },
             [](std::size_t number) { return number % 10 == 1 ? "few" : ""; }}) {
      const Locations all = cluster_of(count, label);
      for (const Partners& partners : {partners_in(all, Partners(count)), partners_in(all, unlabelled)}) {
        for (std::size_t machine = 0; machine < count; ++machine) {
          std::set labels{all[machine].failure_domain};
          std::set holders{machine};
          for (const std::uint32_t partner : partners[machine]) {
            labels.insert(all[partner].failure_domain);
            holders.insert(partner);
          }
          ASSERT_GT(labels.size(), 1U) << count << " " << machine;
          ASSERT_EQ(holders.size(), 1 + partners_wanted(count)) << count << " " << machine;
        }
      }
    }
  }
}

TEST(Partners, AreEvenlyLoadedOverEqualRacks) {
  for (const std::size_t count : {6U, 48U, 72U, 300U, 2000U}) {
    std::vector<std::size_t> load(count);
    const auto rack = [](std::size_t number) { return std::to_string(number % 3); };
    for (const auto& partners : partners_in(cluster_of(count, rack), Partners(count))) {
      for (const std::uint32_t partner : partners) ASSERT_LE(++load[partner], partners_wanted(count) + 1);
    }
  }
}

TEST(Partners, ARandomTenthOfALargeClusterSeldomTakesAPart) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (const auto& [count, most_in_2000] : {std::pair(500U, 50), {1000U, 80}, {2000U, 20}}) {
    const Partners partners = choose_partners(Partners(count));
    std::vector<char> lost(count);
    std::fill_n(lost.begin(), count / 10, 1);
    const auto is_lost = [&](std::uint32_t machine) { return lost[machine] != 0; };
    int fatal = 0;
    for (int trial = 0; trial < 2000; ++trial) {
      std::ranges::shuffle(lost, random);
      bool takes_a_part = false;
      for (std::uint32_t machine = 0; machine < lost.size(); ++machine)
        takes_a_part = takes_a_part || (is_lost(machine) && std::ranges::all_of(partners[machine], is_lost));
      fatal += takes_a_part ? 1 : 0;
    }
    EXPECT_LT(fatal, most_in_2000) << count;
  }
}

TEST(SpareOrder, BeginsWithAnotherLabelAndEndsWithTheNeighbours) {
  EXPECT_EQ(spare_order("m1", cluster_of(6)), (Names{"m4", "m5", "m3", "m0", "m2"}));
  const Locations labelled = cluster_of(6, [](std::size_t number) { return number == 2 ? "b" : "a"; });
  EXPECT_EQ(spare_order("m1", labelled), (Names{"m2", "m4", "m5", "m3", "m0"}));
  EXPECT_EQ(spare_order("m0", cluster_of(1)), Names());
}

TEST(SpareOrder, TurnsGoRoundTheBest) {
  std::set<std::string> firsts;
  for (std::size_t turn = 0; turn < 10; ++turn) firsts.insert(spare_order("m1", cluster_of(6), turn).front());
  EXPECT_EQ(firsts, (std::set<std::string>{"m3", "m4", "m5"}));
}

TEST(CopyRota, ATurnEndsAfterManyJobsOrMuchData) {
  CopyRota rota;
  const std::vector<Blob> program{{"program", 6 << 20}};
  std::set<std::size_t> places;
  for (int job = 0; job < 256; ++job) places.insert(rota.place_for(std::to_string(job), program));
  EXPECT_EQ(places.size(), 2U);
  const std::size_t place = rota.place_for("large", {{"result", 1 << 30}});
  EXPECT_NE(rota.place_for("next", program), place);
}

const Names first_five{"m0", "m1", "m2", "m3", "m4"};  // NOLINT(cert-err58-cpp)

TEST(SpreadHolders, NoLabelHasMostIfThereAreThree) {
  for (const std::size_t racks : {3U, 4U, 9U}) {
    const Locations all =
        cluster_of(72, [&](std::size_t number) { return std::to_string(number * racks / 72); });
    const Names holders = spread_holders(first_five, all, {"m24"});
    std::map<std::string, int> counts;
    for (const std::string& holder : holders) EXPECT_LE(++counts[all[number_in(holder)].failure_domain], 2);
    EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), 5U);
    EXPECT_EQ(Names(holders.begin(), holders.begin() + 2), (Names{"m0", "m1"}));
    EXPECT_EQ(std::ranges::count(holders, "m24"), 0);
    EXPECT_EQ(spread_holders(holders, all), holders);
  }
}

TEST(SpreadHolders, TwoLabelsComeToRest) {
  const Locations all = cluster_of(20, [](std::size_t number) { return number < 10 ? "a" : "b"; });
  Names holders = spread_holders(first_five, all);
  std::ranges::sort(holders);
  EXPECT_EQ(holders, (Names{"m0", "m1", "m10", "m11", "m2"}));
  do {
    EXPECT_EQ(spread_holders(holders, all), holders);
  } while (std::ranges::next_permutation(holders).found);
}

TEST(SpreadHolders, WithNoLabelsNeighboursAreMovedApart) {
  EXPECT_EQ(spread_holders(first_five, cluster_of(72), {"m28"}), (Names{"m0", "m14", "m29", "m43", "m57"}));
  const Names crowded{"m0", "m1", "m30", "m31", "m48"};
  EXPECT_NE(spread_holders(crowded, cluster_of(72)), crowded);
  const Names enough{"m0", "m1", "m24", "m30", "m48"};
  EXPECT_EQ(spread_holders(enough, cluster_of(72)), enough);
  EXPECT_EQ(spread_holders(first_five, cluster_of(10)), first_five);
}

}  // namespace
}  // namespace troth::keeper
