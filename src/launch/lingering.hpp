// What a keeper and its domains tell each other about *lingering* tasks, which go on in their process
// although its attempt is over. docs/internals/architecture.md has the design.
//
// A keeper to a domain of an attempt that is over:
//   linger      {}
// That domain to its keeper, as the answer and then whenever it changes. It is ended once no task runs.
//   lingering   Remnant, and {libraries}, the bytes of the list of those that its tasks have opened
// The keeper to the domain of a later attempt that takes its place, whenever it changes:
//   lingerers   LingererNews
// That domain's `progress` has `taken`: [[name, epoch]], for each value that cuts from that epoch on have.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace troth::launch {

struct Lingerer {
  std::uint64_t name = 0;    // of the task, which is usually the same in every attempt
  std::uint32_t worker = 0;  // within its domain
  std::uint32_t kind = 0;
  std::uint64_t call = 0;  // a hash of its arguments and inputs

  bool operator==(const Lingerer&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lingerer, name, worker, kind, call)

struct Remnant {
  std::vector<Lingerer> running;
  std::vector<Lingerer> ended;  // with a value, which is in result_dir
  std::uint64_t memory_bytes = 0;
  bool has_parked = false;  // some other task is stopped half way, and may hold a lock

  bool operator==(const Remnant&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Remnant, running, ended, memory_bytes, has_parked)

// A task that is in neither list has been stopped.
struct LingererNews {
  std::vector<std::uint64_t> awaited;
  std::vector<std::pair<std::uint64_t, std::string>> values;  // with their files
  std::uint64_t memory_bytes = 0;                             // that the earlier processes hold
  std::vector<std::vector<std::byte>> libraries;              // with which the values were computed

  bool operator==(const LingererNews&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LingererNews, awaited, values, memory_bytes, libraries)

inline std::string lingered_file(std::uint64_t name) { return "lingered-" + std::to_string(name); }

}  // namespace troth::launch
