// A sum over a site's records, which is stored beside them.
//
// A member of etcd with an old page or a damaged tree gives records that each pass their checksum, but are
// not the latest, or not all. The keepers may be able to reach no second member to compare it with.
#pragma once

#include "catalog/table.hpp"

namespace troth::catalog {

inline constexpr const char* tally_key = "tally";

// It leaves out the record under leader_key, which candidates write without knowing the rest.
class RecordSum {
 public:
  explicit RecordSum(const std::vector<Record>& records = {});

  // Requires: it is of `before`.
  [[nodiscard]] RecordSum after(const std::vector<Write>& writes, const Table& before) const;
  [[nodiscard]] std::string text() const { return std::to_string(sum_); }

 private:
  std::uint64_t sum_ = 0;
};

// Takes the stored tally out of all the `records`, and returns false if they do not add up to it.
[[nodiscard]] bool check_tally(std::vector<Record>& records);

}  // namespace troth::catalog
