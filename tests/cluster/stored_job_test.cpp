// A job's record names the pieces that the catalog holds, whichever release wrote them.
#include "keeper/coordinator/stored_job.hpp"

#include <gtest/gtest.h>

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

  Ledger ledger(loop, store, {leader_key, "me", 1}, [] {});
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

}  // namespace
}  // namespace troth::keeper
