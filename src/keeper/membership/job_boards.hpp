// The entries of the board that belong to one job. They go only to the job's audience; every other keeper
// learns just that the job is listed, and so keeps whatever checkpoint it has of it.
//
// Invariants:
// 1. Within a timeline, a job's entries never go back to an earlier state, by whichever way its news comes.
// 2. They go when news says so, or when a common board that is no older than they are does not list that
// life.
#pragma once

#include <set>

#include "control/records.hpp"

namespace troth::keeper {

struct JobNews {
  std::string job;
  std::string life;
  Json entries = Json::object();  // by key; null erases one
  bool is_whole = false;          // any others are to be erased
};
TROTH_JSON(JobNews, job, life, entries, is_whole)

// The job to which a key belongs, or "" if it is on the common board.
[[nodiscard]] std::string job_of_key(const std::string& key);

class JobBoards {
 public:
  // Both add the keys that they change to `changed`.
  void apply(JobNews news, Stamp version, Names& changed);
  void drop_unlisted(const Json& common_board, Stamp version, Names& changed);
  // Terms go back with the catalog, so any news of a new timeline is later than these.
  void forget_versions();

  [[nodiscard]] const Json* find(const std::string& job, const std::string& key) const;
  [[nodiscard]] JobNews whole(const std::string& job) const;
  [[nodiscard]] JobNews part(const std::string& job, const std::set<std::string>& keys) const;
  [[nodiscard]] Names jobs() const;  // that have an order

 private:
  struct Board {
    std::string life;
    Stamp version;
    Json::object_t entries;
  };
  std::map<std::string, Board> boards_;
};

}  // namespace troth::keeper
