// A sum over the records in an etcd, which is stored beside them as the *tally*.
//
// A member of etcd with an old page or a damaged tree gives records that each pass their checksum, but are
// not the latest, or not all. There may be no second member to compare it with.
#pragma once

#include "catalog/table.hpp"

namespace troth::catalog {

inline constexpr const char* tally_key = "tally";

// It leaves out the record under leader_key, which candidates write without knowing the rest.
class RecordSum {
 public:
  explicit RecordSum(const std::vector<Record>& records = {});

  [[nodiscard]] std::string text_after(const std::vector<Write>& writes) const;
  // Whether it is conditional on an earlier leader's record than the one summed, and so can never land.
  [[nodiscard]] bool is_too_late(const Transaction& transaction) const;
  // It does no harm to apply the same writes twice.
  void apply(const std::vector<Write>& writes);

 private:
  [[nodiscard]] std::uint64_t sum_after(const std::vector<Write>& writes) const;

  std::map<std::string, std::uint64_t> shares_;
  std::uint64_t sum_ = 0;
  Version leadership_ = absent;
};

// Adds the write of the tally. A writer that has no `sum` erases it, unless it changes nothing that counts.
void add_tally(std::vector<Write>& writes, const RecordSum* sum);

// Whether all the `records` add up to the tally among them, if there is one.
[[nodiscard]] bool adds_up(const std::vector<Record>& records);
[[nodiscard]] inline bool adds_up(const Table& table) { return adds_up(table.select("", true)); }

void remove_tally(std::vector<Record>& records);

}  // namespace troth::catalog
