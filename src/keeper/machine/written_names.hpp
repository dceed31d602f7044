// Which files in a job's `--out` it has written.
//
// A job may end again with other files, after a loss or once the catalog has gone back. The whole cluster can
// go back, memory and all, so only the folder is sure to remember the first ones. It has a list,
// .troth-LIFE.RANDOM.names, with a line for each file of each result: its name, and a checksum of its bytes.
// A file is that result's if both match. Each line has a checksum of its own.
//
// Invariants:
// 1. A file's line is synced before the file has its name.
// 2. A try reads the list only once the drafts of the others have gone. It first replaces it, under its
// lease,
//    and then appends to its own copy. So no line is lost to a try that is late.
#pragma once

#include <map>

#include "control/guarded_folder.hpp"
#include "folder/result_file.hpp"

namespace troth::keeper {

class WrittenNames {
 public:
  // For the `result` with that hash. It believes only lists that no other account has made.
  WrittenNames(const GuardedFolder& folder, const std::string& life, std::string result);

  // Lists them. Requires: the same `staging` each time, with a folder of drafts.
  void announce(const Staging& staging, std::span<const Staged> files);

  // The files that the job has written for another result, and not for this one. A damaged list stands for
  // those that it has lost.
  [[nodiscard]] std::set<std::string> strangers() const;
  // Releases up to 0.4.0 noted only that a file was the job's: in a list of names, or else with an extended
  // attribute. So these count as strangers unless they have been announced.
  [[nodiscard]] std::set<std::string> of_earlier_releases(bool may_have_marks) const;

 private:
  struct Line {
    std::uint64_t serial = 0;  // a later try's is larger
    std::string result;
    Contents contents;
  };

  void read_list(const std::string& entry);
  [[nodiscard]] bool is_stranger(const std::string& name, const std::vector<Line>& lines) const;
  [[nodiscard]] std::string text_of(const std::string& name, const Line& line) const;
  [[nodiscard]] std::string checksum_of(std::string_view text) const;

  const GuardedFolder& folder_;
  const std::string life_;
  const std::string result_;
  std::string list_;  // its entry
  Descriptor own_;    // once this try has replaced it
  std::uint64_t serial_ = 0;
  std::map<std::string, std::vector<Line>> lines_;  // by name
  std::set<std::string> damaged_;
};

}  // namespace troth::keeper
