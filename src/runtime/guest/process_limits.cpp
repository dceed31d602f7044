#include "runtime/guest/process_limits.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "runtime/domain/domain.hpp"
#include "troth/detail/stack.hpp"
#include "troth/error.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20;
constexpr std::size_t least_stack = 64 * mebibyte;
constexpr std::size_t unlimited_stack = 256 * mebibyte;
// A large local array would step over a guard of one page, into another thread's stack.
constexpr std::size_t stack_guard = 16 * mebibyte;
constexpr std::size_t malloc_arena = 64 * mebibyte;
constexpr std::size_t least_budget = 16 * mebibyte;

rlimit limit_on(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit;
}

// Left alone, glibc takes the size from `ulimit -s`, and 2 MiB if that is unlimited.
std::size_t set_thread_stacks() {
  const rlim_t wanted = limit_on(RLIMIT_STACK).rlim_cur;
  const std::size_t bytes =
      (wanted == RLIM_INFINITY ? unlimited_stack : std::max<std::size_t>(wanted, least_stack)) +
      detail::stack_for_large_types();
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, bytes);
  pthread_attr_setguardsize(&attributes, stack_guard);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return bytes + stack_guard;
}

void fit_address_space(launch::Launch& launch, std::size_t stack_bytes) {
  const rlim_t limit = std::min(limit_on(RLIMIT_AS).rlim_cur, limit_on(RLIMIT_DATA).rlim_cur);
  if (limit == RLIM_INFINITY) return;
  const launch::Domain& own = launch.domains.at(launch.domain);
  std::size_t pages_in_use = 0;
  std::ifstream("/proc/self/statm") >> pages_in_use;
  constexpr std::size_t helper_threads = 4;
  const std::size_t taken = pages_in_use * static_cast<std::size_t>(sysconf(_SC_PAGESIZE)) +
                            (own.workers + helper_threads) * (stack_bytes + malloc_arena);
  // A quarter of the rest is for what tasks allocate themselves.
  const std::size_t room = (limit - std::min<std::size_t>(limit, taken)) / 4 * 3;
  while (Domain::mapping_bytes(launch.memory_bytes, {own.nodes, own.workers}, launch.domains.size()) > room) {
    launch.memory_bytes = launch.memory_bytes / 8 * 7;
    if (launch.memory_bytes >= least_budget) continue;
    throw error(
        fmt::format("ulimit -v or -d allows {} MiB of address space, too little for {} worker(s) in a node; "
                    "raise it, or use fewer workers",
                    limit / mebibyte, own.workers));
  }
}

void require_descriptors(const launch::Launch& launch) {
  // A connection to each other domain, and a watch on each node of this one.
  constexpr std::size_t others = 32;
  const std::size_t needed = launch.domains.size() + launch.domains.at(launch.domain).nodes + others;
  rlimit limit = limit_on(RLIMIT_NOFILE);
  if (limit.rlim_max < needed) {
    throw error(
        fmt::format("the limit of {} open files is too few for this many nodes; raise it (ulimit -Hn) to "
                    "{} or more",
                    limit.rlim_max, 2 * needed));
  }
  limit.rlim_cur = std::clamp<rlim_t>(2 * needed, limit.rlim_cur, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

void fit_process_limits(launch::Launch& launch) {
  require_descriptors(launch);
  fit_address_space(launch, set_thread_stacks());
}

bool has_other_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}) > 1;
}

}  // namespace troth::runtime
