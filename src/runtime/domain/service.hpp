// Counts of what a domain does for one promise, which show whether a hot value overloads anyone.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/raise_to.hpp"

namespace troth::runtime {

struct Service {
  std::uint32_t operations = 0;  // attaches, sets, copies and releases that came, and copies sent
  std::uint32_t copies_sent = 0;
  std::uint32_t copies_received = 0;

  void add(const Service& more) {
    operations += more.operations;
    copies_sent += more.copies_sent;
    copies_received += more.copies_received;
  }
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

// The same, as a domain's threads gather it. They seldom have to write.
struct SharedBurden {
  class Most {
   public:
    void include(const Service& service) {
      raise_to(operations_, service.operations);
      raise_to(copies_sent_, service.copies_sent);
      raise_to(copies_received_, service.copies_received);
    }
    [[nodiscard]] Service get() const {
      return {operations_.load(), copies_sent_.load(), copies_received_.load()};
    }

   private:
    std::atomic<std::uint32_t> operations_{0};
    std::atomic<std::uint32_t> copies_sent_{0};
    std::atomic<std::uint32_t> copies_received_{0};
  };

  [[nodiscard]] Burden get() const { return {home.get(), relay.get(), relayed_copies.load()}; }

  Most home;
  Most relay;
  std::atomic<std::uint64_t> relayed_copies{0};
};

}  // namespace troth::runtime
