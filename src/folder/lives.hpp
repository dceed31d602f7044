// An id may be used again once its job is deleted, so only a *life* names one job for good. A life is
// REIGN-NUMBER: the coordinator's reign that took the job, which no other cluster or restored catalog can
// repeat, and the job's place in the queue. Jobs from before there were lives are of reign 0.
//
// Jobs that were taken together are mostly deleted together, so the list of all that have been is short.
#pragma once

#include <set>

#include "control/records.hpp"

namespace troth::keeper {

// Later terms sort later.
[[nodiscard]] std::string name_reign(std::uint64_t term);
[[nodiscard]] std::string name_life(const std::string& reign, std::uint64_t sequence);
[[nodiscard]] std::string reign_of(const std::string& life);
inline constexpr const char* earliest_reign = "0";
// Whether it is of that reign. Other clusters and other pasts have the same, so it proves nothing of a file.
[[nodiscard]] bool is_early(const std::string& life);
[[nodiscard]] bool began_before(const std::string& life, const std::string& other);

struct Lives {
  std::map<std::string, std::map<std::uint64_t, std::uint64_t>> runs;  // by reign: the first number, the last

  void add(const std::string& life);
  void add(const Lives& others);
  void remove(const std::string& life);
  [[nodiscard]] bool contains(const std::string& life) const;
  [[nodiscard]] Names each() const;
};
TROTH_JSON(Lives, runs)

// The jobs that are known to have been deleted. The catalog has this, and every keeper's folder a copy.
struct Deletions {
  Lives lives;
  Names old_results;  // hashes, for results whose files name no life, were set aside, or whose job was
                      // cancelled; and the tokens of their segments
  std::uint64_t count = 0;
  Names latest_ids;
  std::map<std::string, std::string> latest_lives;  // of those ids
  // The ids and the results' hashes of all those of reign 0, since their files are known by nothing else.
  std::set<std::string> early_ids;
  std::set<std::string> early_results;
  // Only in folders: results that are set aside, and that their id no longer means. By life, or else by
  // hash.
  Lives superseded;
  std::set<std::string> superseded_results;
  std::set<std::string> awaited_results;  // those of them whose own jobs are unfinished again

  // `result` is "" if the job has none. For what is set aside, `id` is its name, and `life` is "" if only
  // that result goes.
  void add(const std::string& id, const std::string& life, const std::string& result);
  // Adds what a folder must know of `news`, which is the last word on each result that it has.
  void hear(const Deletions& news);
  // Forgets the oldest ids and hashes, if there are too many for one record.
  void trim();
  // Whether that life has been deleted, or is so old that this may have been forgotten.
  [[nodiscard]] bool may_have(const std::string& life) const;
  // Whether the first job of that id is known to have been deleted.
  [[nodiscard]] bool has_had_id(const std::string& id) const;
  // Whether a job of that id has been deleted since `count` was `earlier`. None if that is too long ago.
  [[nodiscard]] std::optional<bool> has_since(const std::string& id, std::uint64_t earlier) const;
};
TROTH_JSON(Deletions, lives, old_results, count, latest_ids, latest_lives, early_ids, early_results,
           superseded, superseded_results, awaited_results)

// Earlier versions forgot the deletions of any older ones.
inline constexpr std::ptrdiff_t reigns_in_one_record = 1024;

}  // namespace troth::keeper
