#include "runtime/node/numa.hpp"

#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <string>
#include <vector>

namespace troth::runtime {

NumaLayout::NumaLayout(const AffinityMask& allowed, std::uint32_t workers,
                       const std::filesystem::path& described_in)
    : workers_(workers) {
  constexpr std::string_view prefix = "node";
  std::error_code without_numa;
  std::map<std::uint32_t, std::filesystem::path> folders;
  for (const auto& entry : std::filesystem::directory_iterator(described_in, without_numa)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix)) folders[std::stoul(name.substr(prefix.size()))] = entry.path();
  }
  // What follows is a system call for each CPU and NUMA node, at every start.
  if (folders.size() < 2 || workers < 2) return;
  for (const auto& node : folders) {
    const AffinityMask own = allowed.only(
        [&](std::uint32_t cpu) { return exists(node.second / ("cpu" + std::to_string(cpu)), without_numa); });
    if (own.count() != 0) cpus_[node.first] = own;
  }
  const auto holds_all = [&](const auto& node) { return node.second.count() >= workers; };
  if (cpus_.size() == 1 || std::ranges::any_of(cpus_, holds_all)) cpus_.clear();
}

std::optional<AffinityMask> NumaLayout::home_of(std::uint32_t worker) const {
  std::uint64_t all = 0;
  for (const auto& node : cpus_) all += node.second.count();
  std::uint64_t so_far = 0;
  for (const auto& node : cpus_) {
    so_far += node.second.count();
    if (worker * all < so_far * workers_) return node.second;
  }
  return std::nullopt;
}

void NumaLayout::interleave(std::span<std::byte> memory) const {
  int policy = -1;
  if (!cpus_.empty()) syscall(SYS_get_mempolicy, &policy, nullptr, 0UL, nullptr, 0UL);
  if (policy != MPOL_DEFAULT) return;
  constexpr std::size_t bits = 64;
  std::vector<std::uint64_t> nodes(cpus_.rbegin()->first / bits + 1);
  for (const auto& node : cpus_) nodes[node.first / bits] |= std::uint64_t{1} << node.first % bits;
  // The kernel reads one bit less than it is told.
  syscall(SYS_mbind, memory.data(), memory.size(), MPOL_INTERLEAVE, nodes.data(), nodes.size() * bits + 1,
          0U);
}

}  // namespace troth::runtime
