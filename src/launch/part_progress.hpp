// How far each of a job's equal parts has come, by the program's word. Only the most that was said of a part
// counts, so it does not matter how often, or by which run, that is reported.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>

namespace troth::launch {

struct PartProgress {
  static constexpr char nothing = '#';
  static constexpr char everything = '~';

  bool operator==(const PartProgress&) const = default;

  std::uint32_t count = 0;
  std::uint32_t first = 0;
  std::string levels;  // a character for each part from `first` on, since a machine has only a few

  static char level_of(double fraction) {
    return static_cast<char>(nothing + static_cast<int>(fraction * (everything - nothing)));
  }

  void include(const PartProgress& other) {
    if (other.count > count) *this = other;
    if (other.count < count) return;
    if (other.first < first) levels.insert(0, std::exchange(first, other.first) - other.first, nothing);
    std::size_t at = other.first - first;
    levels.resize(std::max(levels.size(), at + other.levels.size()), nothing);
    for (const char level : other.levels) {
      levels[at] = std::max(levels[at], level);
      ++at;
    }
  }

  // Of the whole job, or -1.
  [[nodiscard]] double fraction() const {
    double sum = 0;
    for (const char level : levels) sum += level - nothing;
    return count == 0 ? -1 : sum / (everything - nothing) / count;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartProgress, count, first, levels)

}  // namespace troth::launch
