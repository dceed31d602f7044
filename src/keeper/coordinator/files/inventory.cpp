#include "keeper/coordinator/files/inventory.hpp"

#include <fmt/format.h>

#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t items_in_inventory_page = 256;

}  // namespace

Need Lot::need_of(const std::set<std::string>& holders) const {
  return {is_of_groups ? Need::Kind::group_checkpoint : Need::Kind::set_aside,
          is_of_groups || life.empty() ? job : job + "@" + life,
          {holders.begin(), holders.end()}};
}

std::string name_of_part(const Checkpoint& checkpoint, std::uint32_t part) {
  return fmt::format("{}-{}-{}", checkpoint.token, checkpoint.epoch, part);
}

void list_missed_jobs(const Json& receipts, std::vector<Lot> traces, const Lives& known,
                      const Deletions& deleted, const Names& unheard, Account& account) {
  for (const auto& [id, life] : receipts.get<std::map<std::string, std::string>>())
    traces.push_back({id, life});
  for (const Lot& lot : traces) {
    if (!lot.life.empty() && !is_early(lot.life) && !known.contains(lot.life) && !deleted.may_have(lot.life))
      account.enter(lot.need_of({unheard.begin(), unheard.end()}));
  }
}

Inventory::Inventory(Ledger& ledger, InventoryPages stored) : ledger_(ledger) {
  for (auto& [key, page] : stored) entries_[page.lot].pages[key] = std::move(page.holdings);
}

std::vector<Lot> Inventory::lots(bool of_groups) const {
  std::vector<Lot> lots;
  for (const auto& [lot, entry] : entries_) {
    if (lot.is_of_groups == of_groups) lots.push_back(lot);
  }
  return lots;
}

void Inventory::update(const Lot& lot, Holdings seen, const Doubt& may_have, Holdings sought) {
  Entry& entry = entries_[lot];
  entry.seen.clear();
  for (const auto& [item, holders] : seen) entry.seen.insert(item);
  seen.merge(sought);
  for (auto& [key, page] : entry.pages) {
    Holdings present;
    for (const auto& [item, holders] : page) {
      present.insert(seen.extract(item));
      for (const std::string& holder : holders) {
        if (may_have(item, holder)) present[item].insert(holder);
      }
    }
    if (std::exchange(page, present) != present) save(key, lot, page);
  }
  std::erase_if(entry.pages, [](const auto& each) { return each.second.empty(); });
  while (!seen.empty()) {
    const std::string key = std::string(inventory_prefix) + security::random_hex(8);
    Holdings& page = entry.pages[key];
    while (!seen.empty() && page.size() < items_in_inventory_page) page.insert(seen.extract(seen.begin()));
    save(key, lot, page);
  }
  if (entry.pages.empty()) entries_.erase(lot);
}

void Inventory::save(const std::string& key, const Lot& lot, const Holdings& holdings) {
  ledger_.write(key, holdings.empty() ? std::nullopt : std::optional(to_text(InventoryPage{lot, holdings})),
                [] {});
}

Holdings Inventory::unseen(const Lot& lot) const {
  Holdings holdings;
  const Entry& entry = entries_.at(lot);
  for (const auto& [key, page] : entry.pages) {
    for (const auto& [item, holders] : page) {
      if (!entry.seen.contains(item)) holdings[item].insert(holders.begin(), holders.end());
    }
  }
  return holdings;
}

void Inventory::list_needs(Account& account) const {
  for (const auto& [lot, entry] : entries_) {
    for (const auto& [item, holders] : unseen(lot)) account.enter(lot.need_of(holders));
  }
}

}  // namespace troth::keeper
