// What a suspended coroutine is saved as: its arguments, the promises it made and the values it awaited.
//
// A history is a list of events, and the blocks that they name. When histories take too much memory, their
// blocks and their older events move to *spills* on the disk; see spill.hpp.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>

#include "runtime/domain/cell.hpp"
#include "runtime/domain/facts.hpp"
#include "runtime/domain/shared_vector.hpp"

namespace troth::runtime {

struct Spill : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  struct Number {
    using type = std::uint32_t;
    type operator()(const Spill& spill) const { return spill.number; }
  };

  enum class State : std::uint8_t { on_disk, in_memory, lost };

  BlockName name;
  std::uint64_t seed = 0;
  std::uint64_t bytes = 0;  // these two grow until it is sealed
  std::uint64_t lost_bytes = 0;
  std::uint32_t records = 0;
  std::uint32_t number = 0;      // in this domain; see Block::spilled_in
  std::uint32_t saved_file = 0;  // the saver's: as SavedAt::file
  std::uint32_t references = 1;  // this and the rest are guarded by Histories::lock
  bool is_being_written = false;
  State state = State::on_disk;
  SharedVector<Block*> unwritten;  // while it is in memory, each with a reference
};

// What the histories of all of a domain's coroutines share.
struct Histories {
  std::atomic<std::size_t> bytes{0};  // in memory
  std::atomic<int> charged{0};        // how many have a part in that
  std::atomic<std::uint64_t> spilled_bytes{0};
  std::atomic<std::size_t> unwritten_bytes{0};   // of spills that are in memory
  std::atomic<std::uint64_t> missing_bytes{0};   // about what lost spills and dropped histories would take
  std::atomic<std::uint64_t> refusing_bytes{0};  // the disk's room and `spilled_bytes`, at its last refusal
  // A replay has asked for other facts than its first run. So a process remembers them, and any other may use
  // them.
  std::atomic<bool> has_other_facts{false};
  SpinLock lock;  // guards the rest
  boost::intrusive::set<Spill, boost::intrusive::key_of_value<Spill::Number>> spills;
  std::uint32_t last_spill = 0;
  std::uint32_t last_sealed = 0;
  std::array<Spill*, 8> open{};  // that small writes go on with, and that have no reference for it
};

struct History {
  enum class Event : std::uint32_t {
    made,   // an Address
    fact,   // a Fact
    value,  // a saved image, whose handles are mere addresses and keep nothing alive
    begun,  // only ever last: the saved image of what an earlier run did next; see task/saved_segment.hpp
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
    std::uint64_t spilled_bytes = 0;  // in this attempt
    std::size_t charged_bytes = 0;    // to the domain's allowance for histories
    Parcel* begun = nullptr;          // from that event, until the coroutine resumes
    std::size_t begun_bytes = 0;      // of the event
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
  // The sum of its buffers, values and chunks, which is the most that a replay can need. Once it is
  // dropped, its part in Histories::missing_bytes.
  std::uint64_t taken_bytes = 0;
  Store* store = nullptr;
  bool dropped = false;  // it outgrew its room on the disk, so the coroutine cannot be saved
};

}  // namespace troth::runtime
