// The most that a domain's tasks have given to troth::progress. Any thread may use it.
#pragma once

#include <array>
#include <atomic>

#include "troth/hints.hpp"

namespace troth::launch {
struct PartProgress;
}

namespace troth::runtime {

class ClaimedProgress {
 public:
  void claim(double fraction, team part);

  [[nodiscard]] double whole() const { return whole_.load(); }  // or -1
  [[nodiscard]] launch::PartProgress parts() const;

 private:
  static constexpr std::uint32_t most_parts = 4096;

  std::atomic<double> whole_{-1};
  std::atomic<std::uint32_t> count_{0};
  std::array<std::atomic<char>, most_parts> levels_{};
};

}  // namespace troth::runtime
