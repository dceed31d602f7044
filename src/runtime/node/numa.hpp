// How a domain's workers and memory are spread over the NUMA nodes of its machine.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>

#include "base/affinity.hpp"

namespace troth::runtime {

class NumaLayout {
 public:
  // Workers that one NUMA node could hold are left to the kernel, which may keep them together.
  NumaLayout(const AffinityMask& allowed, std::uint32_t workers,
             const std::filesystem::path& described_in = "/sys/devices/system/node");

  // The CPUs of its NUMA node. Each has its share of the workers, and those are neighbours.
  [[nodiscard]] std::optional<AffinityMask> home_of(std::uint32_t worker) const;
  // Deals out pages that have yet to be touched, unless the process was given a policy, as by numactl. One
  // thread touches most of them first, and any worker reuses any block.
  void interleave(std::span<std::byte> memory) const;

 private:
  std::map<std::uint32_t, AffinityMask> cpus_;  // the allowed ones, by NUMA node
  std::uint32_t workers_;
};

}  // namespace troth::runtime
