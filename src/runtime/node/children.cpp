#include "runtime/node/children.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

namespace troth::runtime {
namespace {

const std::vector<pid_t>* all_nodes = nullptr;  // never destroyed, since exit handlers may wait too

bool has_own_child() {
  std::error_code problem;
  std::size_t nodes_seen = 1;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", problem)) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child; ++nodes_seen) {
      if (std::ranges::count(*all_nodes, child) == 0) return true;
    }
  }
  // A list that lacks a node cannot be trusted to have the others.
  return nodes_seen < all_nodes->size();
}

}  // namespace

void hide_nodes_from_waits(const std::vector<pid_t>& nodes) {
  if (nodes.size() > 1) all_nodes = new std::vector(nodes);
}

pid_t wait_for_own_child(bool any_child, int options, const std::function<pid_t(int)>& wait) {
  if (!any_child || (options & WNOHANG) != 0 || all_nodes == nullptr || all_nodes->front() != getpid())
    return wait(options);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    if (const pid_t ended = wait(options | WNOHANG); ended != 0) return ended;
    if (has_own_child()) continue;
    errno = ECHILD;
    return -1;
  }
}

}  // namespace troth::runtime
