#include "catalog/table.hpp"

#include <fmt/format.h>

#include <set>
#include <stdexcept>

namespace troth::catalog {

void to_json(json& message, const Write& write) {
  message = {{"key", write.key}};
  if (write.value) message["value"] = *write.value;
}

void from_json(const json& message, Write& write) {
  write = {message.at("key").get<std::string>(), std::nullopt};
  if (message.contains("value")) write.value = message.at("value").get<std::string>();
}

bool Table::allows(const std::vector<Condition>& conditions) const {
  return std::ranges::all_of(conditions, [&](const Condition& condition) {
    const auto found = records.find(condition.key);
    return condition.version == (found == records.end() ? absent : found->second.version);
  });
}

Table::Replaced Table::apply(const std::vector<Write>& writes) {
  Replaced replaced;
  ++version;
  for (const Write& write : writes) {
    const auto old = records.find(write.key);
    replaced.push_back(old == records.end() ? Record{write.key, "", absent} : std::move(old->second));
    if (write.value) {
      records[write.key] = {write.key, *write.value, version};
    } else {
      records.erase(write.key);
    }
  }
  return replaced;
}

void Table::undo(const Replaced& replaced) {
  --version;
  for (const Record& record : replaced) {
    if (record.version == absent) {
      records.erase(record.key);
    } else {
      records[record.key] = record;
    }
  }
}

std::vector<Record> Table::select(const std::string& key, bool as_prefix) const {
  std::vector<Record> selected;
  for (auto next = records.lower_bound(key); next != records.end(); ++next) {
    if (as_prefix ? !next->first.starts_with(key) : next->first != key) break;
    selected.push_back(next->second);
  }
  return selected;
}

std::vector<std::vector<Write>> steps_towards(const Table& wanted, const std::vector<Record>& found) {
  std::map<std::string_view, std::string_view> present;
  for (const Record& record : found) present[record.key] = record.value;
  std::map<Version, std::vector<Write>> lacking;
  for (const auto& [key, record] : wanted.records) {
    if (const auto there = present.extract(key); !there || there.mapped() != record.value)
      lacking[record.version].push_back({key, record.value});
  }
  std::vector<std::vector<Write>> steps;
  steps.reserve(lacking.size() + present.size());
  for (auto& [version, writes] : lacking) steps.push_back(std::move(writes));
  for (const auto& [key, value] : present) steps.push_back({{std::string(key), std::nullopt}});
  return steps;
}

bool has_room_for(const Transaction& transaction, std::span<const Write> more) {
  std::size_t bytes = 0;
  for (const std::span<const Write> writes : {std::span(transaction.writes), more}) {
    for (const Write& each : writes) bytes += each.key.size() + (each.value ? each.value->size() : 0);
  }
  return bytes <= max_transaction_bytes && transaction.writes.size() + more.size() <= max_transaction_keys;
}

Lookup Backend::get(const std::string& key, Timeout timeout) {
  Listing listing = read(key, false, now() + timeout);
  return {listing.status, listing.records.empty() ? Record{key, "", absent} : std::move(listing.records[0])};
}

Listing Backend::list(const std::string& prefix, Timeout timeout) {
  return read(prefix, true, now() + timeout);
}

Outcome Backend::commit(const Transaction& transaction, Timeout timeout) {
  std::size_t bytes = 0;
  const auto count = [&](const std::string& key) {
    if (key.empty()) throw std::invalid_argument("a key of the catalog is empty");
    bytes += key.size();
  };
  std::set<std::string_view> written;
  for (const Condition& condition : transaction.conditions) count(condition.key);
  for (const Write& each : transaction.writes) {
    count(each.key);
    if (each.value) bytes += each.value->size();
    if (!written.insert(each.key).second) throw std::invalid_argument("a transaction writes one key twice");
  }
  if (bytes > max_transaction_bytes ||
      std::max(transaction.conditions.size(), transaction.writes.size()) > max_transaction_keys) {
    throw std::invalid_argument(
        fmt::format("a transaction is over the catalog's limit of {} keys or {} bytes", max_transaction_keys,
                    max_transaction_bytes));
  }
  return write(transaction, now() + timeout);
}

}  // namespace troth::catalog
