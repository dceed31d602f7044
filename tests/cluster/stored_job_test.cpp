// A job's record names the pieces that the catalog holds, whichever release wrote them.
#include "keeper/coordinator/stored_job.hpp"

#include <gtest/gtest.h>

#include <list>

#include "keeper/coordinator/files/inventory.hpp"
#include "keeper/coordinator/files/stored_deletions.hpp"

namespace troth::keeper {
namespace {

class StoreInMemory : public catalog::Store {
 public:
  catalog::Lookup get(const std::string& key, catalog::Timeout /*timeout*/) override {
    const std::lock_guard hold(mutex_);
    return {catalog::Status::ok, records_.contains(key) ? records_.at(key) : catalog::Record{}};
  }

  catalog::Listing list(const std::string& prefix, catalog::Timeout /*timeout*/) override {
    const std::lock_guard hold(mutex_);
    catalog::Listing listing{catalog::Status::ok};
    for (const auto& [key, record] : records_) {
      if (key.starts_with(prefix)) listing.records.push_back(record);
    }
    return listing;
  }

  // It has one writer, so every condition holds.
  catalog::Outcome commit(const catalog::Transaction& transaction, catalog::Timeout /*timeout*/) override {
    const std::lock_guard hold(mutex_);
    ++version_;
    for (const auto& [key, value] : transaction.writes) {
      records_.erase(key);
      if (value) records_[key] = {key, *value, version_};
    }
    return {catalog::Status::ok, version_};
  }

 private:
  std::mutex mutex_;
  std::map<std::string, catalog::Record> records_;
  catalog::Version version_ = 0;
};

TEST(StoredJob, OneThatFilledItsPiecesInAnOlderReleaseCanBeWrittenAgain) {
  constexpr std::size_t piece_bytes = std::size_t{256} << 10;
  // A ledger's thread outlives it, and uses these.
  static auto& store = *new StoreInMemory;
  static auto& loop = *new Loop;
  Names arguments;
  for (const std::size_t pieces : {1, 2}) {
    const std::string id = std::to_string(pieces);
    Json old = Submission{.id = id, .command = {""}};
    ASSERT_EQ(old.erase("origins"), 1);
    old["command"] = Names{arguments.emplace_back(pieces * piece_bytes - to_text(old).size(), 'a')};
    Json fields = JobRecord{.submission = {.id = id}, .life = id};
    if (pieces == 1) {
      fields["submission"] = old;
    } else {
      fields["pieces"] = pieces;
      for (std::size_t index = 0; index < pieces; ++index) {
        (void)store.put("submission/" + id + "/" + std::to_string(index),
                        to_text(old).substr(index * piece_bytes, piece_bytes), 0, {});
      }
    }
    (void)store.put(board_key(job_prefix, id), to_text(fields), 0, {});
  }

  Ledger ledger(loop, store, {leader_key, to_text(Leader()), 1}, [] {});
  for (JobRecord record : read_jobs(store.list("", {}).records).jobs) {
    record.attempts = 7;
    write_job(ledger, record, false, [] {});
  }
  ledger.confirm([] { loop.stop(); });
  loop.run();

  const StoredJobs stored = read_jobs(store.list("", {}).records);
  ASSERT_EQ(stored.jobs.size(), 2);
  for (std::size_t job = 0; job < 2; ++job) {
    EXPECT_EQ(stored.jobs[job].attempts, 7);
    EXPECT_TRUE(stored.jobs[job].submission.command == Names{arguments[job]});
  }
  EXPECT_TRUE(stored.stray_keys.empty());
}

// The records that `write` leaves, none of which may be long.
std::vector<catalog::Record> records_after(const std::function<void(Ledger&)>& write) {
  static auto& stores = *new std::list<StoreInMemory>;
  static auto& loops = *new std::list<Loop>;
  StoreInMemory& store = stores.emplace_back();
  Loop& loop = loops.emplace_back();
  // An idle ledger looks whether its record is still there.
  const catalog::Version version = store.put(leader_key, to_text(Leader()), catalog::absent, {}).version;
  Ledger ledger(loop, store, {leader_key, to_text(Leader()), version}, [] {});
  write(ledger);
  ledger.confirm([&loop] { loop.stop(); });
  loop.run();
  std::vector<catalog::Record> records = store.list("", {}).records;
  for (const catalog::Record& record : records) EXPECT_LT(record.value.size(), 64U << 10) << record.key;
  return records;
}

TEST(StoredDeletions, OutlastThousandsOfCoordinators) {
  Names lives;
  for (std::uint64_t term = 2; term < 3000; ++term) lives.push_back(name_life(name_reign(term), term));
  lives.insert(lives.end(), {name_life(name_reign(1), 1), name_life(reign_of(lives[5]), 100), "0-7"});
  const Deletions read = read_stored_deletions(records_after([&](Ledger& ledger) {
    Deletions deleted;
    record_deletion(ledger, deleted, "early", "0-1", "");
    for (const std::string& life : lives) record_deletion(ledger, deleted, "job" + life, life, "");
  }));
  for (const std::string& life : lives) ASSERT_TRUE(read.lives.contains(life)) << life;
  EXPECT_TRUE(read.has_had_id("early"));
}

TEST(StoredDeletions, KeepEveryResultThatNamesNoLife) {
  constexpr std::uint64_t jobs = 1500;
  const Deletions read = read_stored_deletions(records_after([&](Ledger& ledger) {
    Deletions deleted;
    for (std::uint64_t job = 1; job <= jobs; ++job)
      record_deletion(ledger, deleted, "job", name_life(earliest_reign, job), std::to_string(job));
  }));
  EXPECT_EQ(read.early_results.size(), jobs);
}

TEST(OldRecord, IsConvertedOnceAndKeepsItsMail) {
  const JobRecord old{.submission = {.id = "a"}, .sequence = 3, .checkpoint = {.attempt = 1}};
  std::vector<catalog::Record> records{{board_key(job_prefix, "a"), to_text(old), 1},
                                       {mail_key("0-3", 0), MailPage().text(), 1}};
  const StoredJobs first = read_jobs(records);
  EXPECT_TRUE(first.converted.contains("a") && first.jobs.at(0).held);
  EXPECT_EQ(first.jobs[0].checkpoint, Checkpoint());
  EXPECT_TRUE(first.mail.contains("0-3") && first.stray_keys.empty());

  records[0].value = to_text(first.jobs[0]);
  const StoredJobs second = read_jobs(records);
  EXPECT_TRUE(second.converted.empty());
  EXPECT_EQ(Json(second.jobs), Json(first.jobs));
}

TEST(Inventory, KeepsVeryManyFilesInShortRecords) {
  Holdings files;
  for (unsigned file = 0; file < 200'000; ++file) files[std::to_string(file)] = {"m0", "m1"};
  InventoryPages pages;
  const auto take = [&](Ledger& ledger) { Inventory(ledger, {}).update({"a", "1-1"}, files, {}); };
  for (const catalog::Record& record : records_after(take)) {
    if (record.key.starts_with(inventory_prefix)) pages[record.key] = Json::parse(record.value);
  }
  Holdings read;
  for (auto& [key, page] : pages) read.merge(page.holdings);
  EXPECT_TRUE(read == files);
}

}  // namespace
}  // namespace troth::keeper
