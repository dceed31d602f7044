// The shared libraries that a job's tasks have opened. The list goes with each checkpoint, and up the waves
// that end a checkpoint and the job.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/domain/bytes.hpp"

namespace troth::runtime {

// What one process has read of the standard input since main().
struct InputReading {
  bool only_root = true;
  std::int64_t after_replays = 0;  // its place when tasks began to run
  std::int64_t by_cut = 0;         // tasks from before the latest checkpoint's cut have read no further
};

class OpenedLibraries {
 public:
  // Copies that have one `build` round alike.
  void add(const std::string& path, const std::string& build, const std::string& machine);
  // Each process has its own place in the standard input, so two that read it conflict.
  void add_reader_of_input(const std::string& process, const InputReading& reading);
  // For the list of a checkpoint that is loaded. Its readers then conflict only with one that lost their
  // place.
  void mark_readers_as_earlier();
  void merge(const OpenedLibraries& more);
  // For one machine's list. Two files of one name there are two libraries, and not two copies of one.
  void mark_namesakes();
  // The job's error if two copies of a library differ, or else "".
  [[nodiscard]] std::string conflict() const;
  // Each is a path and a build.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> copies() const;

  // It comes last, since an empty list takes no bytes.
  void encode(ByteWriter& out) const;
  static OpenedLibraries decode(ByteReader& in);

 private:
  struct Use {
    std::string machine;  // one of those that opened it, or an InputReading in words
    bool has_namesake = false;
  };

  [[nodiscard]] std::string cause_of_conflict() const;
  [[nodiscard]] bool has_lost_place_in_input() const;

  std::map<std::pair<std::string, std::string>, Use> uses_;  // by path and build
};

}  // namespace troth::runtime
