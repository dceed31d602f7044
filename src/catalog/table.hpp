// Every record of the catalog, in memory.
#pragma once

#include <map>
#include <span>

#include "catalog/layout.hpp"

namespace troth::catalog {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, key, value, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Condition, key, version)
void to_json(json& message, const Write& write);
void from_json(const json& message, Write& write);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Transaction, conditions, writes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Listing, status, records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, status, version)

struct Table {
  Version version = 0;  // of the last write
  std::map<std::string, Record> records;

  // What one apply() replaced. A key that was not there has the version `absent`.
  using Replaced = std::vector<Record>;

  [[nodiscard]] bool allows(const std::vector<Condition>& conditions) const;
  Replaced apply(const std::vector<Write>& writes);
  // The same, but no writes leave the version as it is.
  void amend(const std::vector<Write>& writes) {
    if (!writes.empty()) apply(writes);
  }
  // Takes back the last apply().
  void undo(const Replaced& replaced);
  [[nodiscard]] std::vector<Record> select(const std::string& key, bool as_prefix) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Table, version, records)

// The transactions that make `found` into `wanted`, in the order in which they were made, and then the
// erasures. So if only the first few are made, no record is there without one that was written before it or
// with it.
[[nodiscard]] std::vector<std::vector<Write>> steps_towards(const Table& wanted,
                                                            const std::vector<Record>& found);

// Whether those writes keep a transaction within the limits of store.hpp.
[[nodiscard]] bool has_room_for(const Transaction& transaction, std::span<const Write> more);

// A store whose two kinds of read are one, and that counts time by deadlines.
class Backend : public Store {
 public:
  [[nodiscard]] virtual Listing read(const std::string& key, bool as_prefix, Instant deadline) = 0;
  [[nodiscard]] virtual Outcome write(const Transaction& transaction, Instant deadline) = 0;

  Lookup get(const std::string& key, Timeout timeout) final;
  Listing list(const std::string& prefix, Timeout timeout) final;

  // Enforces the limits of store.hpp, so that what works on one backend works on all.
  Outcome commit(const Transaction& transaction, Timeout timeout) final;
};

}  // namespace troth::catalog
