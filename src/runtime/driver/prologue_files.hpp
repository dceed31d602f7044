// What a driver's prologue learns from the file system and does to it, through the C library. See
// prologue.hpp.
//
// In a process that repeats the prologue, each call has the outcome that the driver's had, and changes
// nothing outside that process's own folder on a cluster. The driver has made those changes already.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace troth::runtime {

// A call with a path, and its outcome.
struct FileCall {
  // Of what a process that runs tasks opens in place of the file.
  enum class Source {
    own,       // whatever it finds there itself
    copy,      // of `bytes`
    written,   // the same until the prologue ends, and then the file at `full_path`
    in_place,  // a large file, at `full_path`, which must still have the `stamp`
    folder,    // likewise, unless its listing can be repeated
    none,      // a pipe or a terminal, which only one process can read
  };

  std::string function;
  std::string path;
  int error = 0;
  Source source = Source::own;
  std::string bytes{};      // or what the call gave, such as a status
  std::string full_path{};  // "" if the file had no name when the prologue ended
  std::string stamp{};
  std::uint64_t inode = 0;
  std::int64_t changed_at = 0;  // in nanoseconds, as the prologue has left a written file
};

// It is told why a prologue cannot be repeated, and must not return.
using Refuse = void (*)(const std::string&);

// One of these two is called before the program's constructors.
void record_file_calls();
// On a cluster the current folder is the job's own.
void repeat_file_calls(std::vector<FileCall> calls, bool is_on_cluster, Refuse refuse);

// From now on calls go straight to the C library. Returns what has been recorded. A process that has not read
// all that the driver read is refused.
std::vector<FileCall> end_file_calls();

}  // namespace troth::runtime
