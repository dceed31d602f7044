// Collects the libraries that tasks have opened from a domain's processes.
#pragma once

#include <mutex>
#include <vector>

#include "runtime/job/opened_libraries.hpp"

namespace troth::runtime {

class LibraryCensus {
 public:
  // Before the nodes are forked.
  explicit LibraryCensus(std::string machine);
  ~LibraryCensus();
  LibraryCensus(const LibraryCensus&) = delete;
  LibraryCensus& operator=(const LibraryCensus&) = delete;

  // Before each fork. Returns the new node's socket, which the parent then closes.
  int add_node();
  // For a forked node's main thread. It returns when the first node has gone, or has dismissed it.
  void serve(int socket);
  void dismiss_nodes() const;

  // Any thread of the first node may call these. take() waits for the others, and ends the process if one
  // has died.
  void inherit(const OpenedLibraries& earlier);
  // With `keeper_has_notice`, each node first does as notice.hpp says.
  OpenedLibraries take(bool keeper_has_notice = false);

 private:
  [[nodiscard]] OpenedLibraries of_this_process() const;

  std::string machine_;
  std::mutex lock_;
  std::vector<int> sockets_;  // to the nodes after the first
  OpenedLibraries inherited_;
};

}  // namespace troth::runtime
