#include "sim_keeper/memory_catalog.hpp"

#include "keeper/membership/stored_timeline.hpp"
#include "sim_keeper/monitor.hpp"

namespace troth::keeper::simulated {

using catalog::Status;

bool MemoryCatalog::reach(catalog::Timeout timeout) const {
  const Instant deadline = now() + timeout;
  take_time();
  while (now() < stalls_until_ || current_process().machine->is_cut_off) {
    if (now() >= deadline) return false;
    sleep_for(100ms);
  }
  return !falters();
}

catalog::Lookup MemoryCatalog::get(const std::string& key, catalog::Timeout timeout) {
  if (!reach(timeout)) return {};
  catalog::Lookup lookup{Status::ok, records_.contains(key) ? records_.at(key) : catalog::Record{key}};
  take_time();
  return lookup;
}

catalog::Listing MemoryCatalog::list(const std::string& prefix, catalog::Timeout timeout) {
  if (!reach(timeout)) return {};
  catalog::Listing listing{Status::ok, snapshot()};
  std::erase_if(listing.records, [&](const catalog::Record& each) { return !each.key.starts_with(prefix); });
  take_time();
  return listing;
}

catalog::Outcome MemoryCatalog::commit(const catalog::Transaction& transaction, catalog::Timeout timeout) {
  if (!reach(timeout)) {
    if (current_process().machine->is_cut_off || dice().one_in(2)) return {};
    schedule(process_, dice().up_to(5s), [this, transaction] { apply(transaction); });
    return {Status::unknown};
  }
  const catalog::Outcome outcome = apply(transaction);
  take_time();
  return falters() ? catalog::Outcome{Status::unknown} : outcome;
}

catalog::Outcome MemoryCatalog::apply(const catalog::Transaction& transaction) {
  for (const auto& [key, version] : transaction.conditions) {
    if (version != (records_.contains(key) ? records_.at(key).version : catalog::absent))
      return {Status::conflict};
  }
  ++revision_;
  for (const auto& [key, value] : transaction.writes) {
    if (value) {
      records_[key] = {key, *value, revision_};
    } else {
      records_.erase(key);
    }
  }
  monitor_.on_commit(transaction.writes);
  return {Status::ok, revision_};
}

MemoryCatalog::Records MemoryCatalog::snapshot() const {
  Records records;
  for (const auto& [key, record] : records_) records.push_back(record);
  return records;
}

void MemoryCatalog::go_back_to(const Records& snapshot) {
  records_.clear();
  ++revision_;
  for (const catalog::Record& record : snapshot) records_[record.key] = {record.key, record.value, revision_};
  monitor_.on_going_back(snapshot);
  apply({.writes = begin_timeline(snapshot, catalog::Lapse::certain)});
}

void MemoryCatalog::reopen() { apply({.writes = begin_timeline(snapshot(), catalog::Lapse::possible)}); }

}  // namespace troth::keeper::simulated
