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
  // A real coordinator finds that out from etcd's run and its followers.
  const auto elected = restores_at_election_.find(&current_process());
  if (elected != restores_at_election_.end() && elected->second != restores_) {
    restores_at_election_.erase(elected);
    throw std::runtime_error("the site's etcd may have been restored");
  }
  const catalog::Outcome outcome = apply(transaction);
  // A claim writes one record.
  if (outcome.status == Status::ok && transaction.writes.size() > 1) noted_run_ = run_;
  take_time();
  return falters() ? catalog::Outcome{Status::unknown} : outcome;
}

catalog::Outcome MemoryCatalog::apply(const catalog::Transaction& transaction) {
  for (const auto& [key, version] : transaction.conditions) {
    if (version != (records_.contains(key) ? records_.at(key).version : catalog::absent))
      return {Status::conflict};
  }
  ++revision_;
  ++run_.index;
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

void MemoryCatalog::replace_records(const Records& snapshot) {
  records_.clear();
  ++revision_;
  for (const catalog::Record& record : snapshot) records_[record.key] = {record.key, record.value, revision_};
  monitor_.on_going_back(snapshot);
}

void MemoryCatalog::go_back_to(const Records& snapshot) {
  replace_records(snapshot);
  apply({.writes = begin_timeline(snapshot, catalog::Lapse::certain)});
}

void MemoryCatalog::reopen() {
  if (!is_at_site_) apply({.writes = begin_timeline(snapshot(), catalog::Lapse::possible)});
}

void MemoryCatalog::restore_unseen(const Backup& backup) {
  replace_records(backup.records);
  noted_run_ = backup.noted_run;
  run_ = {run_.cluster, backup.run.term + 1, backup.run.index};
  ++restores_;
}

bool MemoryCatalog::has_run_on(bool is_witness) {
  if (!is_at_site_) return true;
  restores_at_election_[&current_process()] = restores_;
  return is_witness && run_.continues(noted_run_);
}

}  // namespace troth::keeper::simulated
