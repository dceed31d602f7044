// What a job's dispatcher and the machines of its crew tell each other; see docs/programs/groups.md.
//
// As with the board, each side sends the whole of what it wants or knows. None of it is in the catalog: a
// group's result depends only on its bundles and mail, so any run of it will do, whoever ordered it. None
// of it outlives its timeline, except what is noted beside a checkpoint.
#pragma once

#include <fmt/format.h>

#include "control/files.hpp"

namespace troth::keeper {

// One request of the trunk's, which is the same in each of its attempts.
struct Bundle {
  Blob tasks;
  Blob values;
  launch::LibraryCopies libraries{};  // that the trunk had opened
  std::uint32_t twin = 0;             // tells apart requests that are alike in every byte

  [[nodiscard]] std::string key() const {
    return tasks.hash + values.hash + (twin > 0 ? std::to_string(twin) : "");
  }
};
TROTH_JSON(Bundle, tasks, values, libraries, twin)

// It goes to the machines that run the group, and to those that hold or are to hold its checkpoint.
struct GroupOrder {
  std::string id;
  std::vector<Bundle> bundles;
  std::string identity;           // of the trunk's nodes
  std::string token;              // of the attempt, whose number and checkpoint are in `signal`
  Names machines;                 // none between attempts
  Names partners;                 // who get a lone machine's copies; several machines keep each other's
  Names holders;                  // of the committed checkpoint
  std::uint64_t saved_tasks = 0;  // about how many that has, or else the result
  Json layout;                    // packed; null until every machine has prepared
  Signal signal;
  bool is_finished = false;  // its one machine then only keeps `result`
  Blob result;
  bool is_fetched = false;  // the dispatcher has `result` too
  bool is_given = false;    // to the trunk, in time for any final cut
};
TROTH_JSON(GroupOrder, id, bundles, identity, token, machines, partners, holders, saved_tasks, layout, signal,
           is_finished, result, is_fetched, is_given)

// A machine runs one group of a job at a time.
struct HandReport {
  std::uint32_t workers = 1;
  std::string failure_domain;
  Share share;
  Tally tally;
  std::vector<GroupOrder> orders;  // only in the first on a link: those that it has from earlier ones
};
TROTH_JSON(HandReport, workers, failure_domain, share, tally, orders)

// What one store (see groups/group_stores.hpp) has of a committed checkpoint.
struct GroupCopy {
  GroupOrder order;  // as between attempts
  std::string address;
  std::string store;
  std::set<std::uint32_t> parts;

  [[nodiscard]] const Checkpoint& checkpoint() const { return order.signal.committed; }
};
TROTH_JSON(GroupCopy, order, address, store, parts)

inline constexpr std::string_view shelter_mark = "shelter-";

[[nodiscard]] inline std::string group_store(const std::string& job, const std::string& group) {
  return job + group_mark + group;
}

[[nodiscard]] inline std::string shelter_store(const std::string& job, const Checkpoint& checkpoint) {
  return plain_name(
      group_store(job, fmt::format("{}{}-{}", shelter_mark, checkpoint.token, checkpoint.epoch)));
}

}  // namespace troth::keeper
