// What a node and its keeper tell each other about groups; see docs/programs/groups.md.
//
// Domain 0 of a trunk to its keeper:
//   groups         {requests: [GroupRequest]}  more that it waits for
//   groups_failed  {error}                     the job must go on in an attempt that has no groups
// Its keeper to it:
//   group_returned GroupResult                 each request is answered once
// A group ends as a job does, with `done`, but its only file is `group_result_file`.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace troth::launch {

// In a group's result_dir.
inline constexpr const char* group_result_file = "bundle";

// A group that the trunk wants run. Its files are in the trunk's result_dir, and several may share `values`.
// One with no files is for tasks that the trunk will run itself. It is handed back once the earlier attempts'
// groups that are no longer wanted have stopped.
struct GroupRequest {
  std::uint64_t serial = 0;  // within the attempt; the most urgent come first
  std::string tasks;
  std::string values;
  double share = 1;  // of the job's machines that its team has
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupRequest, serial, tasks, values, share)

// One run may answer several requests.
struct GroupResult {
  std::vector<std::uint64_t> serials;
  std::string file;  // "" if the trunk is to run their tasks itself
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupResult, serials, file)

}  // namespace troth::launch
