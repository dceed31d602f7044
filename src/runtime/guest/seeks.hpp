// A log and a table that is yet to be filled look alike: each is only written. So nodes share their
// place in such a file, as a log needs, until one seeks. Troth's lseek() and its kin then give that node its
// own.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <string>
#include <utility>
#include <vector>

namespace troth::runtime {

// The same for two descriptors of one file.
[[nodiscard]] std::pair<dev_t, ino_t> file_of(int descriptor);
[[nodiscard]] std::string path_of(int descriptor);
// As dup2(), but `target` is inherited only if it was before.
void copy_over(int source, int target);

// Gives the descriptor a description of its own, at the same place. Returns false, with errno set, if it
// cannot.
[[nodiscard]] bool open_again(int descriptor);

// The listing's own is among them, and is closed by then.
[[nodiscard]] std::vector<int> open_descriptors();

// Before the nodes are forked, if any will call the next.
void prepare_to_share_places();
// For each node, before it starts threads. It holds for later copies of the descriptors too.
void open_again_at_first_seek(const std::vector<int>& descriptors);

}  // namespace troth::runtime
