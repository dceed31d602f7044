// What a driver's prologue learns from the file system, through the C library. See prologue.hpp.
#pragma once

#include <string>
#include <vector>

namespace troth::runtime {

// A call with a path, and its outcome.
struct FileCall {
  // Of what a process that runs tasks opens in place of the file.
  enum class Source {
    own,       // whatever it finds there itself
    copy,      // of `bytes`, which is the process's own
    log,       // nothing while the prologue writes what the driver has written, and then the file's end
    in_place,  // a folder or a large file, at the full path in `bytes`, which must still have the `stamp`
    none,      // a pipe or a terminal, which only one process can read
  };

  std::string function;
  std::string path;
  int error = 0;
  Source source = Source::own;
  std::string bytes{};  // for stat(), the status
  std::string stamp{};
};

// One of these two is called before the program's constructors.
void record_file_calls();
// Each call then has the outcome that the driver's call of that function with that path had. If it cannot,
// `refuse` is told why, and must not return.
void repeat_file_calls(std::vector<FileCall> calls, void (*refuse)(const std::string&));

// From now on calls go straight to the C library. Returns what has been recorded.
std::vector<FileCall> end_file_calls();

}  // namespace troth::runtime
