// Keeps dead records from taking the room that the next checkpoint needs.
//
// A disk holds a checkpoint until the next has committed, and all of the next may be new. So a checkpoint's
// files may take half of the room. Where they might take more, a survey before the scan finds how much of
// each is live, and the emptiest are dropped, so that this very checkpoint writes their survivors anew.
#pragma once

#include "runtime/checkpoint/archive.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {

// What a scan would find in one share of the cells.
struct Survey {
  std::map<std::uint32_t, std::uint64_t> kept_bytes;  // by file
  std::uint64_t new_bytes = 0;                        // some shared ones count more than once
};
// It marks the records that are live, and changes nothing else.
[[nodiscard]] Survey survey_cells(Domain& domain, Archive& archive, Epoch epoch, std::size_t share,
                                  std::size_t shares);

struct FileUse {
  std::uint32_t id = 0;
  std::uint64_t bytes = 0;
  std::uint64_t live_bytes = 0;
};
// `free_bytes` is the room for each copy that a disk holds. It chooses no more than fits there beside the
// new.
[[nodiscard]] std::vector<std::uint32_t> choose_rewrites(std::vector<FileUse> files, std::uint64_t new_bytes,
                                                         std::uint64_t free_bytes);

}  // namespace troth::runtime
