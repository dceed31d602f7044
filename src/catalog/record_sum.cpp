#include "catalog/record_sum.hpp"

#include "catalog/checked_value.hpp"

namespace troth::catalog {
namespace {

std::uint64_t share_of(const std::string& key, const std::string& value) {
  return key == leader_key || key == tally_key ? 0 : checksum_of(key, value);
}

}  // namespace

RecordSum::RecordSum(const std::vector<Record>& records) {
  for (const Record& record : records) {
    sum_ += shares_[record.key] = share_of(record.key, record.value);
    if (record.key == leader_key) leadership_ = record.version;
  }
}

bool RecordSum::is_too_late(const Transaction& transaction) const {
  return std::ranges::any_of(transaction.conditions, [this](const Condition& each) {
    return each.key == leader_key && each.version < leadership_;
  });
}

std::uint64_t RecordSum::sum_after(const std::vector<Write>& writes) const {
  std::uint64_t sum = sum_;
  for (const auto& [key, value] : writes) {
    if (const auto old = shares_.find(key); old != shares_.end()) sum -= old->second;
    if (value) sum += share_of(key, *value);
  }
  return sum;
}

std::string RecordSum::text_after(const std::vector<Write>& writes) const {
  return std::to_string(sum_after(writes));
}

void RecordSum::apply(const std::vector<Write>& writes) {
  sum_ = sum_after(writes);
  for (const auto& [key, value] : writes) {
    if (value) {
      shares_[key] = share_of(key, *value);
    } else {
      shares_.erase(key);
    }
  }
}

void add_tally(std::vector<Write>& writes, const RecordSum* sum) {
  if (sum != nullptr) {
    writes.push_back({tally_key, sum->text_after(writes)});
  } else if (std::ranges::count(writes, leader_key, &Write::key) < std::ssize(writes)) {
    writes.push_back({tally_key, std::nullopt});
  }
}

bool adds_up(const std::vector<Record>& records) {
  const auto stored = std::ranges::find(records, tally_key, &Record::key);
  if (stored == records.end()) return true;
  // Only an earlier release writes without it.
  const auto is_later = [&](const Record& each) {
    return each.key != leader_key && each.version > stored->version;
  };
  return RecordSum(records).text_after({}) == stored->value || std::ranges::any_of(records, is_later);
}

void remove_tally(std::vector<Record>& records) {
  std::erase_if(records, [](const Record& each) { return each.key == tally_key; });
}

}  // namespace troth::catalog
