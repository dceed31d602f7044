// What a suspended coroutine is saved as: its arguments, the promises it made and the values it awaited.
//
// A history is a list of events, and the blocks that they name. When histories take too much memory, their
// blocks and their older events move to *spills* on the disk; see spill.hpp.
#pragma once

#include <cstdint>

#include "runtime/promise/cell.hpp"
#include "runtime/promise/shared_vector.hpp"

namespace troth::runtime {

struct Spill;

struct History {
  enum class Event : std::uint32_t {
    made,    // an Address
    number,  // a fact about the cluster
    value,   // a saved image, whose handles are mere addresses and keep nothing alive
  };
  struct Header {
    Event event;
    std::uint32_t size;
  };
  // What a short history of small values does without.
  struct Store {
    SharedVector<Block*> blocks;     // each with a reference, until it is spilled
    SharedVector<Spill*> spills;     // each with a reference
    SharedVector<BlockName> chunks;  // spilled blocks of events, which come before `events`
    std::size_t block_bytes = 0;
    std::size_t charged_bytes = 0;  // to the domain's allowance for histories
  };

  [[nodiscard]] std::span<Block*> blocks() const {
    return store != nullptr ? store->blocks.items() : std::span<Block*>();
  }
  [[nodiscard]] std::span<Spill*> spills() const {
    return store != nullptr ? store->spills.items() : std::span<Spill*>();
  }
  [[nodiscard]] std::span<BlockName> chunks() const {
    return store != nullptr ? store->chunks.items() : std::span<BlockName>();
  }

  SharedVector<std::byte> events;
  std::uint64_t effects = 0;  // a running hash of all that the coroutine did
  std::uint64_t buffers = 0;  // and one of the contents of the buffers that it passed on
  Store* store = nullptr;
  bool dropped = false;  // it outgrew its room on the disk, so the coroutine cannot be saved
};

}  // namespace troth::runtime
