// The catalog's note of what machines have shown and no job's record names: the files that are set aside, and
// the checkpoints of a resting job's groups. By it a later coordinator knows what a dead machine would take
// with it. For the loop's thread only.
//
// Invariant: a machine stays among an item's holders until it has shown that it lacks the item, has left the
// cluster, or the item is no longer wanted.
#pragma once

#include "folder/lives.hpp"
#include "keeper/coordinator/machines/account.hpp"
#include "keeper/membership/ledger.hpp"

namespace troth::keeper {

// The items of one kind that belong to one life of a job.
struct Lot {
  std::string job;
  std::string life;
  bool is_of_groups = false;  // otherwise it is set aside
  std::string token{};        // as in a Stray
  bool is_result = false;     // the same
  bool is_input = false;      // or a program

  auto operator<=>(const Lot&) const = default;
  [[nodiscard]] Need need_of(const std::set<std::string>& holders) const;
};
TROTH_JSON(Lot, job, life, is_of_groups, token, is_result, is_input)

// Holders, by item. A file goes by its hash, and a part by name_of_part().
using Holdings = std::map<std::string, std::set<std::string>>;

[[nodiscard]] std::string name_of_part(const Checkpoint& checkpoint, std::uint32_t part);

// One record of the catalog.
struct InventoryPage {
  Lot lot;
  Holdings holdings;
};
TROTH_JSON(InventoryPage, lot, holdings)

using InventoryPages = std::map<std::string, InventoryPage>;  // by key
inline constexpr std::string_view inventory_prefix = "shown/";

// Enters the jobs that are known only by a client's `receipts`, which are lives by id, or by `traces` that
// are set aside. The `unheard` may have their results.
void list_missed_jobs(const Json& receipts, std::vector<Lot> traces, const Lives& known,
                      const Deletions& deleted, const Names& unheard, Account& account);

class Inventory {
 public:
  // Whether a machine may still have an item that is wanted, although it is not seen to.
  using Doubt = std::function<bool(const std::string& item, const std::string& machine)>;

  Inventory(Ledger& ledger, InventoryPages stored);

  [[nodiscard]] std::vector<Lot> lots(bool of_groups) const;
  // `seen` is all that machines have shown of it to this coordinator. `sought` are items that are known to
  // exist and are not seen, with the machines that may have them.
  void update(const Lot& lot, Holdings seen, const Doubt& may_have, Holdings sought = {});
  // The items that only an earlier coordinator has been shown, or that are sought.
  [[nodiscard]] Holdings unseen(const Lot& lot) const;  // requires: it is among lots()
  // Enters those, which are in no other row.
  void list_needs(Account& account) const;

 private:
  struct Entry {
    std::map<std::string, Holdings> pages;  // by key. An item never changes its page.
    std::set<std::string> seen;
  };

  void save(const std::string& key, const Lot& lot, const Holdings& holdings);

  Ledger& ledger_;
  std::map<Lot, Entry> entries_;
};

}  // namespace troth::keeper
