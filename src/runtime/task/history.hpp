// What a suspended coroutine is saved as: its arguments, the promises it made and the values it awaited.
#pragma once

#include <cstdint>

#include "runtime/promise/shared_vector.hpp"

namespace troth::runtime {

struct History {
  enum class Event : std::uint32_t {
    made,    // an Address
    number,  // a fact about the cluster
    value,   // a saved image, whose handles are mere addresses and keep nothing alive
    held,    // a counted pointer to a large parcel without handles; it is saved as a `value`
  };
  struct Header {
    Event event;
    std::uint32_t size;
  };

  SharedVector<std::byte> events;
  std::uint64_t effects = 0;      // a running hash of all that the coroutine did
  std::size_t held_bytes = 0;     // in `held` events
  std::size_t charged_bytes = 0;  // to the domain's reservation for histories
  bool dropped = false;           // it grew too large, so the coroutine cannot be saved
};

}  // namespace troth::runtime
