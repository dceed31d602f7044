#pragma once

#include <cstdint>

namespace troth::runtime {

// What a machine does with the places that name it, and with tasks that have none.
struct alignas(2) PlaceShare {
  static constexpr std::uint8_t whole = 255;

  enum class Use : std::uint8_t {
    none_yet,  // it stands in for no other, since each new peer costs connections
    full,
    resting,  // it is noisy, and the job can spare it, so chains that have no place avoid it
  };

  std::uint8_t declined = 0;  // in parts of `whole`; other machines of the team stand in for these
  Use use = Use::none_yet;

  [[nodiscard]] bool rests() const { return use == Use::resting; }
  [[nodiscard]] bool is_dropped() const { return declined == whole; }
  bool operator==(const PlaceShare&) const = default;
};

}  // namespace troth::runtime
