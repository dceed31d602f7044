// How keepers add up the answers to `troth why`.
#include "control/findings.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

constexpr unsigned fan_out = 32;

std::string name_of(unsigned machine) { return "m" + std::to_string(machine); }

// What reaches the coordinator from machines of one domain each, in a tree of two levels.
template <class Answer>
Findings gathered(unsigned machines, Answer answer_of) {
  Findings all;
  for (unsigned first = 0; first < machines; first += fan_out) {
    Findings branch;
    for (unsigned machine = first; machine < std::min(first + fan_out, machines); ++machine)
      branch.include(Json(Findings::of_machine(name_of(machine), Json::array({answer_of(machine)}))));
    branch.trim();
    all.include(Json(branch));
  }
  all.trim();
  return all;
}

Json survey_of(unsigned machine) {
  const unsigned rank = machine * 37 % 1000;  // 999 is that of m27
  const Json own{{"id", "own" + std::to_string(machine)}, {"readers", 9}};
  return {{"workers", 2},
          {"busy", 1},
          {"ready", rank},
          {"held", rank},
          {"still_seconds", 1000 - rank},
          {"running", Json::array({{{"task", "nap"}, {"node", machine}, {"seconds", rank}}})},
          {"crowded", {own, {{"id", "everywhere"}, {"readers", 4}}}}};
}

TEST(Findings, AThousandSurveysKeepTheirTotalsAndExtremesInASmallMessage) {
  const Findings all = gathered(1000, survey_of);
  EXPECT_EQ(all.machines, 1000);
  EXPECT_EQ(all.load.workers, 2000);
  EXPECT_EQ(all.load.ready, 999 * 500);
  EXPECT_EQ(all.load.still_seconds, 1);
  EXPECT_EQ(all.fullest.machine, "m27");
  EXPECT_EQ(all.holding.front().machine, "m27");
  EXPECT_EQ(all.running.front()["machine"], "m27");
  EXPECT_EQ(all.most_crowded(1), Names{"everywhere"});
  EXPECT_LT(to_text(all).size(), 2000);
}

TEST(Findings, APromiseIsNamedByTheDomainThatKnowsItBestAndCountedByAll) {
  for (const unsigned holder : {0U, 50U, 99U}) {
    const Findings all = gathered(100, [&](unsigned machine) {
      Json promise{{"id", "p"}, {"set", false}, {"label", ""}, {"maker", ""}, {"readers", machine % 2 * 3}};
      if (machine % 2 == 1) promise["reader"] = "reader";
      if (machine == holder) promise.update({{"own", true}, {"label", "pivot"}, {"maker", "root"}});
      return Json{{"promises", {nullptr, promise}}};
    });
    EXPECT_TRUE(all.promises.at(0).is_null());
    const Json& promise = all.promises.at(1);
    EXPECT_EQ(promise["label"], "pivot");
    EXPECT_EQ(promise["reader"], "reader");
    EXPECT_EQ(promise["readers"], 150);
    EXPECT_EQ(promise["machines"], 50);
  }
}

TEST(Findings, AMachineOfSeveralDomainsCountsOnce) {
  const Json answer{{"promises", Json::array({{{"id", "p"}, {"maker", ""}, {"readers", 2}}})}};
  const Findings findings = Findings::of_machine("m0", {answer, answer});
  EXPECT_EQ(findings.promises.at(0)["readers"], 4);
  EXPECT_EQ(findings.promises.at(0)["machines"], 1);
}

TEST(Findings, ASilentNodeNamesItsMachineAndHidesNoOther) {
  const Findings all = gathered(100, [](unsigned machine) {
    return machine == 70 ? Json{{"silent", true}, {"node", 140}} : survey_of(machine);
  });
  EXPECT_EQ(all.machines, 99);
  EXPECT_EQ(Json(all.silent), Json({{"m70", "its node 140 does not answer"}}));
}

// The keeper catches only this. An error in adding up would end its loop.
TEST(Findings, AMalformedAnswerIsRefusedAtItsOwnMachine) {
  for (const char* const answer :
       {R"({"running": [{"seconds": "long"}]})", R"({"promises": [{"set": 7}]})",
        R"({"promises": [{"maker": 7}]})", R"({"promises": [{"machines": []}]})"}) {
    EXPECT_THROW(Findings::of_machine("m0", Json::array({Json::parse(answer)})), Json::exception) << answer;
  }
}

}  // namespace
}  // namespace troth::keeper
