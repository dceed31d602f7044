// Counts of what a domain does for one promise, which show whether a hot value overloads anyone.
#pragma once

#include <algorithm>
#include <cstdint>

namespace troth::runtime {

struct Service {
  std::uint32_t operations = 0;  // messages received about it, and copies sent
  std::uint32_t copies_sent = 0;
  std::uint32_t copies_received = 0;

  void include(const Service& other) {
    operations = std::max(operations, other.operations);
    copies_sent = std::max(copies_sent, other.copies_sent);
    copies_received = std::max(copies_received, other.copies_received);
  }
};

// The most that any one promise took.
struct Burden {
  Service home;
  Service relay;                     // or any other proxy
  std::uint64_t relayed_copies = 0;  // of all promises

  void include(const Burden& other) {
    home.include(other.home);
    relay.include(other.relay);
    relayed_copies += other.relayed_copies;
  }
};

}  // namespace troth::runtime
