// A *family* is a domain's first process and all that descend from it, even those that have left its process
// group and lost their parents. Such orphans become children of the keeper, which is a subreaper.
//
// A family is known by its limit on file locks. Every process inherits that, whatever it executes, and Linux
// does not enforce it.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <string>
#include <vector>

namespace troth {

struct Family {
  static constexpr unsigned pid_bits = 22;
  static constexpr unsigned home_bits = 41;

  rlim_t home = 0;  // stands for the keeper's folder
  pid_t leader = 0;

  static Family of(pid_t process) {
    rlimit mark{};
    ::prlimit(process, RLIMIT_LOCKS, nullptr, &mark);
    return {mark.rlim_cur >> pid_bits, static_cast<pid_t>(mark.rlim_cur % (rlim_t{1} << pid_bits))};
  }

  // The caller is its leader.
  static void found(rlim_t home) {
    const rlimit mark{home << pid_bits | static_cast<rlim_t>(::getpid()), RLIM_INFINITY};
    ::setrlimit(RLIMIT_LOCKS, &mark);
  }
};

// They include all that it has adopted.
inline std::vector<pid_t> children_of_main_thread(pid_t process) {
  const std::string id = std::to_string(process);
  std::ifstream list("/proc/" + id + "/task/" + id + "/children");
  return {std::istream_iterator<pid_t>(list), {}};
}

inline std::vector<pid_t> orphans_of_family(pid_t leader, pid_t keeper) {
  std::vector<pid_t> children = children_of_main_thread(keeper);
  std::erase_if(children, [leader](pid_t child) {
    const Family family = Family::of(child);
    return child == leader || family.leader != leader || family.home >> Family::home_bits != 0;
  });
  return children;
}

}  // namespace troth
