#include "catalog/record_sum.hpp"

#include "catalog/checked_value.hpp"

namespace troth::catalog {
namespace {

std::uint64_t share_of(const std::string& key, const std::string& value) {
  return key == leader_key ? 0 : checksum_of(key, value);
}

}  // namespace

RecordSum::RecordSum(const std::vector<Record>& records) {
  for (const Record& record : records) sum_ += share_of(record.key, record.value);
}

RecordSum RecordSum::after(const std::vector<Write>& writes, const Table& before) const {
  RecordSum next = *this;
  for (const auto& [key, value] : writes) {
    if (const auto old = before.records.find(key); old != before.records.end())
      next.sum_ -= share_of(key, old->second.value);
    if (value) next.sum_ += share_of(key, *value);
  }
  return next;
}

bool check_tally(std::vector<Record>& records) {
  const auto found = std::ranges::find(records, tally_key, &Record::key);
  if (found == records.end()) return true;
  const Record stored = std::move(*found);
  records.erase(found);
  // Only an earlier release writes without it.
  const auto is_later = [&](const Record& each) {
    return each.key != leader_key && each.version > stored.version;
  };
  return RecordSum(records).text() == stored.value || std::ranges::any_of(records, is_later);
}

}  // namespace troth::catalog
