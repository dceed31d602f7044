// A *family* is a domain's first process and all that descend from it, even those that have left its process
// group and lost their parents. Such orphans become children of the keeper, which is a subreaper.
//
// A family is known by its limit on file locks. Every process inherits that, whatever it executes, and Linux
// does not enforce it.
#pragma once

#include <sys/resource.h>

#include <fstream>
#include <iterator>
#include <string>
#include <vector>

namespace troth {

inline rlim_t mark_of_family(pid_t leader) { return (rlim_t{1} << 30) + static_cast<rlim_t>(leader); }

inline void found_family(pid_t leader) {
  const rlimit mark{mark_of_family(leader), RLIM_INFINITY};
  ::prlimit(leader, RLIMIT_LOCKS, &mark, nullptr);
}

inline std::vector<pid_t> orphans_of_family(pid_t leader, pid_t keeper) {
  const std::string id = std::to_string(keeper);
  std::ifstream list("/proc/" + id + "/task/" + id + "/children");
  std::vector<pid_t> children(std::istream_iterator<pid_t>(list), {});
  std::erase_if(children, [leader](pid_t child) {
    rlimit mark{};
    ::prlimit(child, RLIMIT_LOCKS, nullptr, &mark);
    return child == leader || mark.rlim_cur != mark_of_family(leader);
  });
  return children;
}

}  // namespace troth
