// The descriptors that a program has open when its nodes are forked. Nodes would share a place in each, but
// not the program's locks on it.
#pragma once

#include <vector>

#include "launch/launch.hpp"

namespace troth::runtime {

// For one descriptor of Troth's own that no Launch names.
void note_own_descriptor(int descriptor);

class OpenFiles {
 public:
  OpenFiles() = default;
  // Requires: Troth has opened none of its own, and no other thread runs.
  explicit OpenFiles(const launch::Launch& launch);

  // A descriptor that cannot serve two processes, such as a socket whose replies either might take, or -1.
  [[nodiscard]] int indivisible() const { return indivisible_; }
  [[nodiscard]] bool has_written_file() const { return !written_.empty(); }
  // For a forked node, before it starts threads. It gets its own place in each file that needs one.
  void separate() const;
  // The same for the first node. It never opens again a file on which that would drop the program's lock.
  void separate_first() const;

 private:
  std::vector<int> read_;
  std::vector<int> written_;
  int indivisible_ = -1;
};

}  // namespace troth::runtime
