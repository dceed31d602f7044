// What the catalog keeps of its past eras, and the order in which it makes lost writes again.
#include <gtest/gtest.h>

#include "catalog/fork.hpp"
#include "catalog/table.hpp"

namespace troth::catalog {
namespace {

TEST(WriteBack, NoRecordComesBeforeOneThatWasWrittenEarlier) {
  Table snapshot;
  snapshot.apply({{"a deleted job", "record"}, {"members", "same"}});
  Table wanted = snapshot;
  wanted.apply({{"a deleted job", std::nullopt}});
  wanted.apply({{"submission/0", "piece"}});
  wanted.apply({{"job/a", "record"}, {"submission/1", "piece"}});

  const std::vector<std::vector<Write>> expected{{Write{"submission/0", "piece"}},
                                                 {Write{"job/a", "record"}, Write{"submission/1", "piece"}},
                                                 {Write{"a deleted job", std::nullopt}}};
  EXPECT_EQ(json(steps_towards(wanted, snapshot.select("", true))), json(expected));
}

TEST(Origins, AnIdleEraThatLostAVoterOutlastsAnyNumberOfOthers) {
  Layout layout;
  Layout of_absent_voter;
  for (std::uint64_t era = 1; era <= 1000; ++era) {
    if (era > 1) add_origin(layout, {layout.token, layout.era, layout.revision, {}, "the same jobs"});
    layout.era = era;
    layout.token = std::to_string(era);
    layout.revision = 1;
    if (era != 3) continue;
    of_absent_voter = layout;
    ++layout.revision;
  }
  EXPECT_EQ(fork_between(of_absent_voter, layout), nullptr);
  EXPECT_LT(layout.origins.size(), 50U);
}

}  // namespace
}  // namespace troth::catalog
