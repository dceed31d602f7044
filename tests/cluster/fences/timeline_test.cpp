#include <gtest/gtest.h>

#include "catalog/table.hpp"
#include "folder/checkpoint_store.hpp"
#include "folder/emitted_file.hpp"
#include "keeper/membership/stored_timeline.hpp"

namespace troth::keeper {
namespace {

Timeline after(catalog::Lapse lapse, catalog::Table& table) {
  table.amend(begin_timeline(table.select("", true), lapse));
  return read_timeline(table.select("", true));
}

catalog::Table catalog_at(const Moment& moment) {
  catalog::Table table;
  table.apply({{catalog::leader_key, to_text(Leader{.moment = moment})}});
  return table;
}

TEST(Timeline, OneFromDisksHasJustWhatThoseHad) {
  catalog::Table table = catalog_at({"first", 7});
  catalog::Table backup = table;
  const Timeline second = after(catalog::Lapse::possible, table);
  const Timeline third = after(catalog::Lapse::possible, table);
  EXPECT_TRUE(third.has({"first", 7}));
  EXPECT_FALSE(third.has({"first", 8}));
  EXPECT_TRUE(third.has({second.id, 7}));
  EXPECT_FALSE(after(catalog::Lapse::possible, backup).has({second.id, 7}));
}

TEST(Timeline, OneThatHasGoneBackHasNothingEarlierNotEvenAnEarlierReleases) {
  for (const char* const id : {"first", ""}) {
    catalog::Table table = catalog_at({id, 7});
    EXPECT_TRUE(after(catalog::Lapse::possible, table).has({id}));
    EXPECT_FALSE(after(catalog::Lapse::certain, table).has({id}));
    EXPECT_FALSE(after(catalog::Lapse::possible, table).has({id}));
  }
}

bool is_restored(const std::string& job, const Moment& moment, bool is_salvaged = false) {
  const fs::path root = fs::temp_directory_path() / ("troth-test-" + security::random_hex(8));
  CheckpointStore store(root);
  (void)store.begin_attempt(job, "token", {});
  store.add(job, "token",
            {{.attempt = 1,
              .epoch = is_salvaged ? 2 : 1,
              .token = "token",
              .base_epoch = is_salvaged ? 1 : 0,
              .moment = moment}});
  store.note_timeline({"present", {{"", 0}, {"earlier", 7}}});
  const bool is_there = !store.begin_attempt(job, "next", {1, 1, 1, "token"}).empty();
  discard(root);
  return is_there;
}

TEST(Timeline, AGroupsPartCountsIfTheCatalogHasComeThroughItsMoment) {
  EXPECT_TRUE(is_restored("job%group", {"present", 9}));
  EXPECT_TRUE(is_restored("job%group", {"earlier", 7}));
  EXPECT_FALSE(is_restored("job%group", {"earlier", 8}));
  EXPECT_FALSE(is_restored("job%group", {"lost", 1}));
}

TEST(Timeline, ASalvagedPartCountsOnlyInItsOwn) {
  EXPECT_TRUE(is_restored("job", {"present", 9}, true));
  EXPECT_FALSE(is_restored("job", {"earlier", 7}, true));
}

TEST(Timeline, APartOfAnEarlierReleaseOrAnotherClusterCountsOnlyIfTheCatalogNamesIt) {
  EXPECT_TRUE(is_restored("job", {}));
  EXPECT_TRUE(is_restored("job", {"another cluster's", 3}));
  EXPECT_FALSE(is_restored("job%group", {}));
}

TEST(EmittedFiles, AreThoseThatTheResultNames) {
  const auto objections = [](const std::map<std::string, std::string>& listed) {
    Unpacked result{.emitted_files = 1, .mail = ResultMail{.emitted = {{"x", "hash"}}}};
    check_emitted_files(result, listed);
    return result.spared.size();
  };
  EXPECT_EQ(objections({{"x", "hash"}}), 0);
  EXPECT_EQ(objections({{"x", "other"}}), 1);
  EXPECT_EQ(objections({{"y", "hash"}}), 1);
  EXPECT_EQ(objections({}), 1);
}

}  // namespace
}  // namespace troth::keeper
