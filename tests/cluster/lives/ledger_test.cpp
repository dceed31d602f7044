#include "keeper/membership/ledger.hpp"

#include <gtest/gtest.h>

#include <mutex>

#include "catalog/table.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

// Every write takes effect just after its caller has given up.
class LateStore final : public catalog::Backend {
 public:
  catalog::Listing read(const std::string& key, bool as_prefix, Instant /*deadline*/) override {
    const std::lock_guard lock(mutex_);
    return {catalog::Status::ok, table_.select(key, as_prefix)};
  }

  catalog::Outcome write(const catalog::Transaction& transaction, Instant /*deadline*/) override {
    const std::lock_guard lock(mutex_);
    if (!table_.allows(transaction.conditions)) return {catalog::Status::conflict};
    table_.apply(transaction.writes);
    return {catalog::Status::unknown};
  }

 private:
  std::mutex mutex_;
  catalog::Table table_;
};

TEST(Ledger, GoesOnWhenEveryWriteOutlastsItsTry) {
  // The ledger's thread may outlive the test.
  static auto* const store = new LateStore;
  static auto* const loop = new Loop;
  (void)store->put(leader_key, to_text(Leader()), catalog::absent, 1s);
  Ledger ledger(*loop, *store, store->get(leader_key, 1s).record, [] { FAIL() << "it was deposed"; });
  bool written = false;
  ledger.write("job/a", "queued", [&] {
    written = true;
    loop->stop();
  });
  loop->after(20s, [] { loop->stop(); });
  loop->run();
  EXPECT_TRUE(written);
  EXPECT_EQ(store->get("job/a", 1s).record.value, "queued");
}

}  // namespace
}  // namespace troth::keeper
