// A coordinator's writes to the catalog.
//
// Invariants:
// 1. Writes take effect in the order in which they were made, and are retried until they do.
// 2. Each is conditional on the version of the leader's record, and raises it. So nothing that a deposed
//    coordinator wrote can land, and neither can a late copy of one of its own retries.
// 3. Each raises the Moment in that record too. So a catalog that lacks one deposes its writer.
#pragma once

#include "catalog/store.hpp"
#include "control/loop.hpp"
#include "control/records/board.hpp"

namespace troth::keeper {

using catalog::leader_key;
inline constexpr const char* members_key = "members";

class Ledger {
 public:
  // `leadership` is the leader's record as this keeper wrote it. `on_deposed` runs on the loop.
  Ledger(Loop& loop, catalog::Store& store, catalog::Record leadership, Action on_deposed);
  ~Ledger();
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;
  Ledger(Ledger&&) = delete;
  Ledger& operator=(Ledger&&) = delete;

  // `then` runs on the loop once the write is durable, unless the ledger is gone. No value erases the key.
  void write(std::string key, std::optional<std::string> value, Action then);
  // Runs `then` once this keeper is known to have been the coordinator after the call.
  void confirm(Action then);
  // Of the latest write that is known to be durable.
  [[nodiscard]] Moment moment() const;
  // For how long the catalog has not answered.
  [[nodiscard]] Duration stalled_for() const;

 private:
  struct State;
  Lifetime lifetime_;
  std::shared_ptr<State> state_;
};

}  // namespace troth::keeper
