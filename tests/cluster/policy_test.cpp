#include "control/policy.hpp"

#include <gtest/gtest.h>

#include <random>

#include "folder/config.hpp"
#include "keeper/membership/join_redirect.hpp"
#include "keeper/rules/fault_record.hpp"
#include "keeper/rules/history.hpp"
#include "keeper/rules/loss_rate.hpp"
#include "keeper/rules/packed_layout.hpp"
#include "keeper/rules/spreading.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

unsigned ticks_until_suspected(Silence& silence) {
  unsigned ticks = 1;
  while (!silence.tick()) ++ticks;
  return ticks;
}

void survive_gap(Silence& silence, unsigned ticks) {
  for (unsigned tick = 0; tick < ticks; ++tick) EXPECT_FALSE(silence.tick());
  silence.heard();
}

TEST(Silence, SuspectsASteadyLinkInUnderTwoSeconds) {
  Silence silence;
  for (const unsigned gap : {1, 1, 2, 0, 1}) survive_gap(silence, gap);
  EXPECT_EQ(ticks_until_suspected(silence) * tick_period, 1800ms);
}

TEST(Silence, GrowsPatientUnderLoadAndThenForgets) {
  Silence silence;
  for (const unsigned gap : {4, 10, 25}) survive_gap(silence, gap);
  for (int round = 0; round < 1000; ++round) survive_gap(silence, 1);
  EXPECT_EQ(ticks_until_suspected(silence), 6U);
}

TEST(Silence, IsLateOnceAndInTimeForACallBeforeTheSuspicion) {
  for (const std::size_t machines : {2U, 500U, 2000U, 100'000U}) {
    Silence silence;
    std::vector<unsigned> late;
    while (!silence.tick(spare_ticks(allowance_for(machines)))) {
      if (silence.has_become_late()) late.push_back(silence.quiet_ticks());
    }
    EXPECT_EQ(late, std::vector{3U});
    EXPECT_EQ(silence.quiet_ticks() * tick_period, machines == 2 ? 1800ms : 2700ms);
  }
}

TEST(Sluggishness, TakesTwoSlowMachinesAndIsForgotten) {
  Sluggishness cluster;
  cluster.note("quick", 0, 0);
  cluster.note("slow", 0, 9);
  cluster.note("slow", 10, 18);
  EXPECT_EQ(cluster.patience(20), 0U);
  cluster.note("also slow", 20, 25);
  cluster.note("also slow", 26, 26);
  EXPECT_EQ(cluster.patience(30), 20U);
  EXPECT_EQ(cluster.patience(200), 0U);
}

TEST(Allowance, IsNothingForASmallClusterAndBoundedForAnyOther) {
  EXPECT_EQ(allowance_for(64), 0ms);
  EXPECT_GT(allowance_for(1000), 2s);
  EXPECT_LT(allowance_for(1'000'000), 5s);
}

Names many_machines(std::size_t count) {
  Names names;
  while (names.size() < count) names.push_back("m" + std::to_string(names.size()));
  return names;
}

TEST(FaultRecord, AProgramThatHasStartedSomewhereIsNotBlamedForManyBadMachines) {
  const Names all = many_machines(1000);
  FaultRecord sound;
  FaultRecord broken;
  sound.note_some_started();
  for (std::size_t bad = 0; bad < 50; ++bad) {
    EXPECT_FALSE(sound.note_failed_start({all[bad]}, all));
    EXPECT_EQ(broken.note_failed_start({all[bad]}, all), bad >= 7);
  }
  EXPECT_EQ(sound.without_suspects(all, all).size(), 950U);
  EXPECT_EQ(sound.note_start().size(), 50U);
  EXPECT_EQ(sound.without_suspects(all, all), all);
}

TEST(FaultRecord, TenMachinesThatKillNodesDoNotFailAJobButNodesThatDieEverywhereDo) {
  const Names all = many_machines(1000);
  FaultRecord few;
  for (std::uint32_t death = 0; death < 30; ++death)
    EXPECT_FALSE(few.note_death(death + 1, all[death / 3], all));
  EXPECT_EQ(few.without_suspects(all, all).size(), 990U);

  const Names three = many_machines(3);
  FaultRecord everywhere;
  for (std::uint32_t death = 1; death <= 20; ++death)
    EXPECT_EQ(everywhere.note_death(death, everywhere.without_suspects(three, three).front(), three),
              death == 20);
}

// The shares of the one part that is adopted, when each of `count` machines was `percent` full.
std::size_t shares_after_a_loss(std::uint32_t count, std::uint64_t percent) {
  std::vector<PartLoad> parts{{.domain = 1, .bytes = percent, .adopted = true}};
  for (std::uint32_t domain = 0; domain + 1 < count; ++domain) parts.push_back({domain, percent});
  const std::vector<Spread> spreads = spread_parts(parts, std::vector<std::uint64_t>(count - 1, 100));
  if (spreads.empty()) return 1;
  EXPECT_EQ(spreads.at(0).domains.front(), 1U);
  return std::set(spreads.at(0).domains.begin(), spreads.at(0).domains.end()).size();
}

TEST(SpreadParts, UsesAsFewMachinesAsWillDo) {
  EXPECT_EQ(shares_after_a_loss(32, 30), 1U);
  EXPECT_EQ(shares_after_a_loss(32, 55), 3U);
  EXPECT_EQ(shares_after_a_loss(32, 70), 5U);
  EXPECT_EQ(shares_after_a_loss(32, 88), 13U);
  EXPECT_EQ(shares_after_a_loss(3, 70), 1U);  // it fits no way
}

TEST(Blame, FallsOnAMachineThatKeepsComplainingOfOthers) {
  EXPECT_EQ(blame({{"deaf", "b"}}), "b");
  EXPECT_EQ(blame({{"deaf", "c"}}, {{"deaf", "b"}}), "deaf");
  EXPECT_EQ(blame({{"c", "d"}}, {{"deaf", "b"}, {"deaf", "a"}}), "d");
}

TEST(JoinRedirect, SharesACrowdAmongItsFirstFewAndForgetsThemAfterALull) {
  JoinRedirect redirect(2);
  const Instant time = Instant() + 1h;
  Names guides;
  for (const char* address : {"a", "b", "c", "a", "d", "e"})
    guides.push_back(redirect.guide_for(address, time));
  EXPECT_EQ(guides, (Names{"", "", "a", "", "b", "a"}));
  EXPECT_EQ(redirect.guide_for("f", time + 1min), "");
}

TEST(Bench, AFlappingMachineSitsOutLongerEachTime) {
  Bench bench;
  Instant time = Instant() + 1h;
  bench.strike(time, 0s);
  EXPECT_FALSE(bench.holds(time));
  for (const Duration penalty : {1s, 3s, 7s}) {
    bench.strike(time, 0s);
    EXPECT_TRUE(bench.holds(time + penalty - 1ms));
    EXPECT_FALSE(bench.holds(time += penalty));
  }
  bench.strike(time + 1h, 0s);
  EXPECT_FALSE(bench.holds(time + 1h));
}

TEST(ChooseMachines, SurvivorsKeepTheirPlaces) {
  EXPECT_EQ(choose_machines({"c", "a", "b"}, {"b", "c", "d", "e"}, 4), (Names{"c", "d", "b", "e"}));
  EXPECT_EQ(choose_machines({"c", "a", "b"}, {"b", "c"}, 3), (Names{"c", "b"}));
  EXPECT_EQ(choose_machines({"x", "spare"}, {"a", "spare"}, 1), (Names{"spare"}));
  EXPECT_EQ(choose_machines({}, {"a", "b", "c"}, 2), (Names{"a", "b"}));
}

std::vector<std::uint32_t> loaders(const std::optional<std::vector<launch::Part>>& parts) {
  std::vector<std::uint32_t> domains;
  for (const launch::Part& part : parts.value()) domains.push_back(part.domain);
  return domains;
}

TEST(AssignParts, OwnersKeepTheirsAndThePartnerTakesALostOne) {
  const std::vector<launch::Domain> domains{{.machine = "a"}, {.machine = "c"}};
  const std::map<std::string, std::vector<launch::Part>> held{{"a", {{0, "p0"}, {2, "p2"}}},
                                                              {"c", {{1, "p1"}, {2, "p2"}}}};
  const auto parts = assign_parts(3, {"a", "", "c"}, domains, held);
  EXPECT_EQ(loaders(parts), (std::vector<std::uint32_t>{0, 1, 1}));
  EXPECT_EQ(parts->at(1).manifest, "p1");
}

TEST(AssignParts, SpreadsOverAMachinesDomains) {
  const std::vector<launch::Domain> domains{{.machine = "a"}, {.machine = "a"}};
  const auto parts = assign_parts(4, {"a", "a"}, domains, {{"a", {{0, ""}, {1, ""}, {2, ""}, {3, ""}}}});
  EXPECT_EQ(loaders(parts), (std::vector<std::uint32_t>{0, 1, 0, 1}));
}

TEST(AssignParts, OneMissingPartVoidsTheCheckpoint) {
  EXPECT_FALSE(assign_parts(2, {}, {{.machine = "a"}}, {{"a", {{0, ""}}}, {"outsider", {{1, ""}}}}));
}

TEST(ChoosePartners, AreFarApartAndEvenlyLoaded) {
  EXPECT_EQ(choose_partners(Partners(6)), (Partners{{3}, {4}, {5}, {0}, {1}, {2}}));
  EXPECT_EQ(choose_partners(Partners(3)), (Partners{{1}, {2}, {0}}));
  EXPECT_EQ(choose_partners(Partners(2)), (Partners{{1}, {0}}));
  EXPECT_EQ(choose_partners(Partners(1)), Partners(1));
}

TEST(ChoosePartners, OnlyTheBereavedGetANewOne) {
  const Partners partners = choose_partners({{2}, {3}, {0}, {1}, {}});
  EXPECT_EQ(Partners(partners.begin(), partners.end() - 1), (Partners{{2}, {3}, {0}, {1}}));
  EXPECT_NE(partners.back().at(0), 4U);
}

bool takes_a_part(const Partners& partners, const std::set<std::uint32_t>& lost) {
  const auto is_lost = [&](std::uint32_t machine) { return lost.contains(machine); };
  return std::ranges::any_of(
      lost, [&](std::uint32_t machine) { return std::ranges::all_of(partners[machine], is_lost); });
}

TEST(ChoosePartners, ALargeClusterSurvivesARunOrAStrideOfATenth) {
  for (const std::uint32_t count : {65U, 100U, 128U, 900U, 1000U, 1001U, 2000U}) {
    const Partners partners = choose_partners(Partners(count));
    std::vector<std::size_t> load(count);
    for (std::uint32_t first = 0; first < count; ++first) {
      std::set holders(partners[first].begin(), partners[first].end());
      holders.insert(first);
      ASSERT_EQ(holders.size(), count > 1024 ? 5U : count > 256 ? 4U : 3U);
      for (const std::uint32_t partner : partners[first]) EXPECT_LE(++load[partner], holders.size());
      std::set<std::uint32_t> run;
      std::set<std::uint32_t> stride;
      for (std::uint32_t i = 0; i < count / 10; ++i) {
        run.insert((first + i) % count);
        stride.insert(first % 10 + 10 * i);
      }
      EXPECT_FALSE(takes_a_part(partners, run) || takes_a_part(partners, stride)) << count << " " << first;
    }
  }
}

// The partners in an attempt on `machines`, of which some had `partners` in one on `before`.
Partners carry_over(const Names& before, const Partners& partners, const Names& machines) {
  std::map<std::string, std::uint32_t> position_of;
  for (const std::string& name : machines) position_of.emplace(name, position_of.size());
  Partners kept(machines.size());
  for (std::size_t old = 0; old < before.size(); ++old) {
    for (const std::uint32_t partner : partners[old]) {
      if (position_of.contains(before[old]) && position_of.contains(before[partner]))
        kept[position_of[before[old]]].push_back(position_of[before[partner]]);
    }
  }
  return choose_partners(machines, kept);
}

TEST(ChoosePartners, NoTenthByNameHasEveryCopyHoweverMachinesComeAndGo) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (const int count : {128, 1000}) {
    const std::size_t wanted = count > 256 ? 3 : 2;
    Names machines;
    Partners partners;
    for (int attempt = 0; attempt < 40; ++attempt) {
      const auto first_lost = static_cast<int>(random() % count);
      Names usable;
      for (int number = 0; number < count; ++number) {
        const bool in_run = attempt % 3 == 1 && (number + first_lost) % count < count / 10;
        if (!in_run && random() % 50 != 0) usable.push_back(std::string("m").append(std::to_string(number)));
      }
      const Names next = choose_machines(machines, usable, usable.size());
      partners = carry_over(machines, partners, next);
      machines = next;
      std::vector<std::size_t> load(machines.size());
      for (std::size_t position = 0; position < machines.size(); ++position) {
        ASSERT_EQ(partners[position].size(), wanted);
        std::set<int> numbers{std::stoi(machines[position].substr(1))};
        for (const std::uint32_t partner : partners[position]) {
          numbers.insert(std::stoi(machines[partner].substr(1)));
          ASSERT_LE(++load[partner], wanted + 2);
        }
        ASSERT_EQ(numbers.size(), wanted + 1);
        ASSERT_GE(*numbers.rbegin() - *numbers.begin(), count / 10) << count << " " << attempt;
      }
    }
  }
}

TEST(ChoosePartners, AThousandMachinesSurviveTheLossOfAlmostAnyTen) {
  const Partners partners = choose_partners(Partners(1000));
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  int fatal = 0;
  for (int trial = 0; trial < 20000; ++trial) {
    std::set<std::uint32_t> lost;
    while (lost.size() < 10) lost.insert(random() % 1000);
    fatal += takes_a_part(partners, lost) ? 1 : 0;
  }
  EXPECT_LT(fatal, 20);
}

TEST(Blame, FindsTheMachineCommonToTheBrokenLinks) {
  EXPECT_EQ(blame({{"a", "b"}}), "b");
  EXPECT_EQ(blame({{"a", "b"}, {"c", "b"}, {"b", "d"}}), "b");
  EXPECT_EQ(blame({{"deaf", "a"}, {"deaf", "b"}}), "deaf");
}

TEST(Identity, TheMajorityPrevailsAndThenTheRoot) {
  EXPECT_EQ(prevailing_identity({"odd", "usual", "usual"}), "usual");
  EXPECT_EQ(prevailing_identity({"root", "other"}), "root");
}

Tally safe_on(std::size_t machine, std::int64_t epoch, std::uint32_t attempt = 1) {
  Tally tally{.attempt = attempt};
  mark_safe(tally, epoch, machine);
  return tally;
}

TEST(Commit, NeedsEveryMachineAtTheSameEpochOfTheSameAttempt) {
  Tally total;
  for (std::size_t machine = 0; machine < 999; ++machine) merge(total, safe_on(machine, 5, 2));
  merge(total, safe_on(7, 5, 2));  // heard through two relays
  merge(total, safe_on(999, 4, 2));
  merge(total, safe_on(999, 5, 1));
  EXPECT_FALSE(all_safe(total, 1000));
  merge(total, safe_on(999, 5, 2));
  EXPECT_TRUE(all_safe(total, 1000));
  merge(total, safe_on(0, 6, 2));
  EXPECT_FALSE(all_safe(total, 1000));
}

TEST(Shape, FillsTheMachineAndDividesItsMemory) {
  const Shape whole = shape_of({}, 32, 1000);
  EXPECT_EQ(std::tuple(whole.nodes, whole.workers, whole.crowded), std::tuple(1U, 32U, false));
  const Shape divided = shape_of({.nodes = 2, .tcp = true, .machines_on_host = 4}, 32, 1000);
  EXPECT_EQ(std::tuple(divided.workers, divided.domains, divided.domain_memory_bytes),
            std::tuple(4U, 2U, 100U));
  EXPECT_EQ(shape_of({.workers = 4}, 32, 1000).nodes, 8U);
  EXPECT_TRUE(shape_of({.nodes = 64}, 32, 1000).crowded);
}

TEST(PackedLayout, GivesBackMachinesOfAnyShapeAndTheManifestsThatAreHere) {
  const Order order{.machines = {"a", "b", "c", "d", "spare"}};
  const Layout layout{.attempt = 2,
                      .key = "key",
                      .domains = {{"a:1", "a", 2, 4},
                                  {"b:1", "b", 2, 4},
                                  {"c:1", "c", 1, 3},
                                  {"c:2", "c", 1, 3},
                                  {"d:1", "d", 2, 4}},
                      .restore = {{1, "first"}, {4, "elsewhere"}, {2, "here"}},
                      .partners = {{2}, {3}, {4}, {0}, {1}}};
  const Layout unpacked = unpack_layout(pack_layout(layout), order, {{.domain = 2, .manifest = "here"}});
  EXPECT_EQ(std::tie(unpacked.attempt, unpacked.key, unpacked.partners),
            std::tie(layout.attempt, layout.key, layout.partners));
  EXPECT_EQ(Json(unpacked.domains), Json(layout.domains));
  EXPECT_EQ(Json(unpacked.restore), Json(std::vector<launch::Part>{{1, "first"}, {4, ""}, {2, "here"}}));
}

TEST(PackedLayout, TakesUnder40BytesAMachine) {
  Layout layout{.partners = choose_partners(Partners(1000))};
  for (std::uint32_t index = 0; index < 1000; ++index) {
    layout.domains.push_back({"10.100.100.100:40000", std::to_string(index), 2, 1});
    layout.restore.push_back({index, "the name of a manifest"});
  }
  EXPECT_LT(to_text(pack_layout(layout)).size(), 40'000U);
}

TEST(History, KeepsTheFirstAttemptAndTheLatest) {
  Json entries = Json::array();
  for (std::uint32_t attempt = 1; attempt <= 100; ++attempt) History(entries).begin(attempt, 1, attempt);
  ASSERT_EQ(entries.size(), History::max_attempts);
  EXPECT_EQ(entries[0]["attempt"], 1);
  EXPECT_EQ(entries[1]["attempt"], 70);
  EXPECT_EQ(entries.back()["attempt"], 100);
}

TEST(History, SumsUpOnlyTheMachinesLostSinceTheAttemptBegan) {
  Json entries = Json::array();
  History(entries).begin(1, 3, 10);
  History(entries).note_casualties({{"late", 14, 17}, {"before", 1, 4, true}, {"early", 12, 18}});
  EXPECT_EQ(entries[0]["lost"], Json({{"count", 2},
                                      {"names", Names{"early", "late"}},
                                      {"first_silent_at", 12},
                                      {"last_heard_at", 14},
                                      {"given_up_at", 18}}));
}

TEST(History, TheTimeBetweenLossesFollowsTheLatestFew) {
  Json entries = Json::array();
  History(entries).begin(1, 2, 100);
  const auto lose_at = [&](double at) {
    History(entries).note_casualties({{"lost", at, at}});
    History(entries).begin(2, 2, at);
  };
  lose_at(1000);
  EXPECT_EQ(seconds_between_losses(entries, 1000), 0);
  for (const double at : {1010, 1020, 1030, 1040}) lose_at(at);
  EXPECT_EQ(seconds_between_losses(entries, 1040), 10);
  EXPECT_EQ(seconds_between_losses(entries, 1400), 100);
}

TEST(LossRate, TheTimeBetweenLossesFollowsTheClustersLatestFew) {
  using namespace std::chrono_literals;
  EXPECT_EQ(seconds_between({}, 50s, 1), 0);
  EXPECT_EQ(seconds_between({40s, 40s, 40100ms}, 50s, 1), 0);  // a rack
  EXPECT_EQ(seconds_between({1s, 20s, 30s, 30s, 40s, 50s}, 50s, 1), 10);
  EXPECT_EQ(seconds_between({20s, 30s, 40s, 50s}, 320s, 1), 100);
  EXPECT_EQ(seconds_between({20s, 30s, 40s, 50s}, 50s, 0.25), 40);
}

TEST(History, NamesALostMachineAlthoughTheClockWasSetBack) {
  Json entries = Json::array();
  History(entries).begin(1, 2, 100);
  History(entries).note_casualties({{"lost", 41, 44}});
  EXPECT_EQ(entries[0]["lost"]["names"], Json(Names{"lost"}));
}

}  // namespace
}  // namespace troth::keeper
