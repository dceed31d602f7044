// What some of a job's domains answered to one question of `troth why`, added up. The questions and their
// answers are in launch/launch.hpp. Only the names of silent machines make it grow with their number.
#pragma once

#include <set>

#include "control/records.hpp"
#include "launch/spending.hpp"

namespace troth::keeper {

// A survey's counts, for one domain or for many.
struct Load {
  std::string machine;  // if it is one domain's
  std::uint64_t workers = 0;
  std::uint64_t busy = 0;
  std::uint64_t unfinished = 0;
  std::uint64_t ready = 0;
  std::uint64_t held = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t budget_bytes = 0;
  double task_rate = 0;
  double still_seconds = 0;  // the least

  void include(const Load& other);
};
TROTH_JSON(Load, machine, workers, busy, unfinished, ready, held, memory_bytes, budget_bytes, task_rate,
           still_seconds)

inline constexpr const char* every_group = "*";

struct Findings {
  static constexpr std::size_t most_listed = 3;

  std::size_t machines = 0;                   // that run the job, and gave a whole answer
  std::map<std::string, std::string> silent;  // what went wrong, by machine
  std::set<std::string> late;                 // keepers that did not answer, whether or not they run the job

  Load load;
  std::vector<Load> holding;                         // the domains that hold back most tasks
  Load fullest;                                      // the domain with most tasks queued
  std::vector<Json> running;                         // the longest TASKs, each with its "machine"
  std::map<std::string, std::uint64_t> crowded;      // readers, by promise
  std::vector<std::pair<std::string, Load>> groups;  // the stillest, each with its attempt's token

  // In the question's order, each null or a PROMISE. One with readers also has the number of their
  // "machines", and one such "machine". The TASKs of a trail have their "machine".
  std::vector<Json> promises;

  launch::Spending spending;

  // `answers` are those of Attempt::ask(). Throws if one is malformed.
  static Findings of_machine(const std::string& machine, const Json& answers);

  void include(Findings other);
  // Drops all but the first few of each list.
  void trim();
  // Most readers first.
  [[nodiscard]] Names most_crowded(std::size_t count) const;
  // Whether each promise has a trail or is set.
  [[nodiscard]] bool has_every_setter() const;
};
TROTH_JSON(Findings, machines, silent, late, load, holding, fullest, running, crowded, groups, promises,
           spending)

}  // namespace troth::keeper
