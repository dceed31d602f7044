// What a domain has learnt of which futures its tasks go on to read; see promise/foresight.hpp.
//
// The tables start as zeros, and a newer key replaces an older one. Any thread may use them with no lock: a
// race loses a sample, or fetches a value in vain.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace troth::runtime {

struct Routes {
  struct Record {
    std::atomic<std::uint16_t> seen;       // futures that came this way before anyone here had asked for them
    std::atomic<std::uint16_t> read;       // of those
    std::atomic<std::uint16_t> kibibytes;  // of one of their values, lately
    std::atomic<bool> nests;               // one of their values has held futures
  };
  // The first routes by which a cell was reached.
  struct Sighting {
    std::atomic<std::uint16_t> mark;
    std::array<std::atomic<std::uint16_t>, 3> routes;
    std::atomic<std::int64_t> priority;
  };

  Sighting& sighting_at(std::uint32_t slot) { return sightings[slot % sightings.size()]; }

  std::array<Record, 1 << 14> records;
  std::array<Sighting, 1 << 16> sightings;  // by the cell's slot
};

}  // namespace troth::runtime
