// For the log: how long each phase of some work took, and what it moved.
#pragma once

#include <fmt/format.h>

#include <utility>

#include "control/loop.hpp"

namespace troth::keeper {

class Phases {
 public:
  // Ends one, which began when the last ended.
  void end(std::string_view name, std::uint64_t bytes = 0) {
    const std::chrono::duration<double> took = now() - std::exchange(since_, now());
    text_ += fmt::format("{}{} {:.2f} s", text_.empty() ? "" : ", ", name, took.count());
    if (bytes != 0) text_ += fmt::format(" ({:.1f} MB)", static_cast<double>(bytes) / 1e6);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  Instant since_ = now();
  std::string text_;
};

}  // namespace troth::keeper
