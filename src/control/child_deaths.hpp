// What a job remembers of its tasks' child processes that were killed. Nothing says who sent a signal: an
// operator, a killer of memory hogs, or the program's own `timeout`. So each such death is a fault, and ends
// the attempt, until it has proved to be no passing one.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace troth::keeper {

struct ChildDeaths {
  static constexpr std::string_view mark = "child of ";
  static constexpr std::size_t remembered = 32;
  static constexpr std::ptrdiff_t proving_repeats = 3;
  static constexpr std::uint32_t proving_deaths_in_a_row = 16;

  std::vector<std::string> latest;
  std::vector<std::uint32_t> killing_kinds;  // as in a Launch
  std::uint32_t in_a_row = 0;

  // Of a Verdict.
  static std::string subject(std::uint32_t kind, const std::string& task) {
    return std::string(mark) + std::to_string(kind) + ' ' + task;
  }

  // Call it for each death of a node. `all_in_a_row` counts those since the last checkpoint. Returns true if
  // later attempts will outlive such a death.
  [[nodiscard]] bool note(const std::string& subject, std::uint32_t all_in_a_row) {
    if (!subject.starts_with(mark)) return false;
    if (latest.size() == remembered) latest.erase(latest.begin());
    latest.push_back(subject);
    in_a_row = std::min(in_a_row + 1, all_in_a_row);
    if (std::ranges::count(latest, subject) < proving_repeats && in_a_row < proving_deaths_in_a_row)
      return false;
    const auto kind = static_cast<std::uint32_t>(std::stoul(subject.substr(mark.size())));
    if (std::ranges::count(killing_kinds, kind) != 0) return false;
    killing_kinds.push_back(kind);
    return true;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChildDeaths, latest, killing_kinds, in_a_row)

}  // namespace troth::keeper
