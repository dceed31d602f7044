#pragma once

#include <cstdint>

namespace troth::runtime {

// What a machine does with the places that name it.
struct alignas(2) PlaceShare {
  static constexpr std::uint8_t whole = 255;

  std::uint8_t declined = 0;   // in parts of `whole`; other machines of the team stand in for these
  std::uint8_t stands_in = 0;  // not unless the job already uses it, since each new peer costs connections

  [[nodiscard]] bool is_dropped() const { return declined == whole; }
  bool operator==(const PlaceShare&) const = default;
};

}  // namespace troth::runtime
