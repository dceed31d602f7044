#include <gtest/gtest.h>

#include "keeper/membership/audiences.hpp"

namespace troth::keeper {
namespace {

class JobNewsTest : public testing::Test {
 protected:
  Names hear(Json entries, Stamp version, const std::string& life = "first", bool is_whole = false) {
    Names changed;
    boards_.apply({"job", life, std::move(entries), is_whole}, version, changed);
    return changed;
  }

  Names list(const Json& life, Stamp version) {
    Names changed;
    boards_.drop_unlisted({{"listed/job", life}}, version, changed);
    return changed;
  }

  void publish(const std::string& key, const Json& value) {
    hear({{key, value}}, {1, ++serial_});
    audiences_.note_change("job", key);
  }

  // The keys that each machine is sent.
  using Mail = std::map<std::string, std::set<std::string>>;
  Mail mail(bool briefing = false) {
    Mail sent;
    for (const Dispatch& dispatch : audiences_.take_due(boards_, briefing)) {
      for (const std::string& machine : dispatch.to) {
        for (const auto& [key, value] : dispatch.news.entries.items()) sent[machine].insert(key);
      }
    }
    return sent;
  }

  JobBoards boards_;
  Audiences audiences_;
  std::uint64_t serial_ = 0;
};

TEST_F(JobNewsTest, NewsThatWasOvertakenIsIgnored) {
  hear({{"order/job", 2}}, {2, 1});
  EXPECT_EQ(hear({{"order/job", 1}}, {1, 9}), Names());
  EXPECT_EQ(hear({{"order/job", 2}}, {2, 1}), Names());
  EXPECT_EQ(*boards_.find("job", "order/job"), 2);
}

TEST_F(JobNewsTest, OnlyABoardThatIsAsNewCanSayThatAJobIsOver) {
  hear({{"order/job", 1}}, {1, 5});
  EXPECT_EQ(list(nullptr, {1, 4}), Names());
  EXPECT_EQ(list("first", {1, 6}), Names());
  EXPECT_EQ(list("second", {1, 7}), Names{"order/job"});
  EXPECT_EQ(boards_.jobs(), Names());
}

TEST_F(JobNewsTest, EntriesOfTwoLivesAreNeverMixed) {
  hear({{"order/job", 1}, {"layout/job", 1}}, {1, 1});
  EXPECT_EQ(hear({{"order/job", 1}}, {1, 2}, "first", true), Names{"layout/job"});
  hear({{"layout/job", 2}}, {1, 3}, "second");
  EXPECT_EQ(boards_.find("job", "order/job"), nullptr);
}

TEST_F(JobNewsTest, ADeputyGetsOrdersAtOnceAndSignalsAtABriefing) {
  audiences_.set_deputies({"deputy"}, boards_);
  audiences_.add("job", "worker");
  publish("order/job", 1);
  EXPECT_EQ(mail(), (Mail{{"deputy", {"order/job"}}, {"worker", {"order/job"}}}));
  publish("layout/job", 1);
  publish("signal/job", 1);
  EXPECT_EQ(mail(), (Mail{{"worker", {"layout/job", "signal/job"}}}));
  EXPECT_EQ(mail(true), (Mail{{"deputy", {"signal/job"}}}));
  EXPECT_EQ(mail(true), Mail());
}

TEST_F(JobNewsTest, AMachineThatArrivesIsToldAllOfItsOwnJobsUntilTheyEnd) {
  audiences_.add("job", "worker");
  publish("order/job", 1);
  publish("layout/job", 1);
  mail();
  audiences_.note_arrival("worker", boards_);
  audiences_.note_arrival("other", boards_);
  EXPECT_EQ(mail(), (Mail{{"worker", {"layout/job", "order/job"}}}));
  publish("order/job", nullptr);
  EXPECT_EQ(mail(), (Mail{{"worker", {"order/job"}}}));
  audiences_.note_arrival("worker", boards_);
  EXPECT_EQ(mail(), Mail());
}

}  // namespace
}  // namespace troth::keeper
