#include "folder/families.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <charconv>
#include <csignal>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "control/loop.hpp"
#include "folder/config.hpp"

namespace troth::keeper {

namespace {

// Held from finding an orphan to signalling it, since its id is free once it has been reaped.
std::mutex& reaping() {
  static std::mutex mutex;
  return mutex;
}

rlim_t home_of_families(const fs::path& dir) {
  struct stat folder {};
  if (::stat(dir.c_str(), &folder) != 0) throw_errno("cannot look at " + dir.string());
  const std::array<std::uint64_t, 2> place{folder.st_dev, folder.st_ino};
  return (XXH3_64bits(place.data(), sizeof place) | rlim_t{1} << 63U) >> (64 - Family::home_bits);
}

// A process that has been killed starts no other, so a pass that finds nobody new is the last.
void kill_families(const std::function<bool(rlim_t home)>& is_orphaned) {
  std::set<pid_t> seen{::getpid()};
  for (std::size_t before = 0; std::exchange(before, seen.size()) != seen.size();) {
    for (const fs::path& entry : list_folder("/proc")) {
      const std::string name = entry.filename();
      pid_t process = 0;
      std::from_chars(name.data(), name.data() + name.size(), process);
      if (process > 0 && is_orphaned(Family::of(process).home) && seen.insert(process).second)
        ::kill(process, SIGKILL);
    }
  }
}

bool reap_orphans(rlim_t home) {
  const std::lock_guard lock(reaping());
  bool has_reaped = false;
  for (const pid_t child : children_of_main_thread(::getpid())) {
    const Family family = Family::of(child);
    if (family.home == home && family.leader != child && ::waitpid(child, nullptr, WNOHANG) > 0)
      has_reaped = true;
  }
  return has_reaped;
}

}  // namespace

rlim_t take_over_families(const fs::path& dir) {
  const rlim_t home = home_of_families(dir);
  kill_families([home](rlim_t other) { return other == home; });
  in_background([home] {
    // The keeper's other children are reaped by their owners.
    for (siginfo_t ended{};;) {
      if (::waitid(P_ALL, 0, &ended, WEXITED | WNOWAIT) != 0 || !reap_orphans(home))
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  });
  return home;
}

// A keeper may start at any time, so its lock is looked at after each process is found.
void end_orphaned_families(const std::vector<fs::path>& dirs) {
  std::map<rlim_t, fs::path> homes;
  for (const fs::path& dir : dirs) {
    try {
      homes[home_of_families(dir)] = dir;
    } catch (const std::system_error&) {
      if (fs::exists(dir)) throw;  // a temporary cluster's folder goes with its keepers
    }
  }
  kill_families([&](rlim_t home) {
    const auto found = homes.find(home);
    return found != homes.end() && !running_keeper(found->second) && !is_locked_elsewhere(found->second);
  });
}

// Whichever end closes first signals the other's owner.
Tether tether_group(pid_t leader) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  for (const int end : ends) {
    ::fcntl(end, F_SETOWN, -leader);
    ::fcntl(end, F_SETSIG, SIGKILL);
    ::fcntl(end, F_SETFL, O_ASYNC);
  }
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

// Each orphan leaves its own children to the keeper.
void end_family(pid_t leader) {
  while (::waitpid(-leader, nullptr, 0) > 0 || errno == EINTR) {
  }
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    const std::lock_guard lock(reaping());
    const std::vector<pid_t> orphans = orphans_of_family(leader, ::getpid());
    if (orphans.empty()) return;
    for (const pid_t orphan : orphans) {
      ::kill(orphan, SIGKILL);
      ::waitpid(orphan, nullptr, WNOHANG);
    }
  }
}

}  // namespace troth::keeper
