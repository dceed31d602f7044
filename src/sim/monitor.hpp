// Checks G1 to G3 on the cells of one attempt, between steps. It only looks.
//
// G1: a promise has one value, in every domain and at every time.
// G2: a task whose promises are set is queued, and every other waiter has been asked for.
// G3: nothing refers to a cell that was freed, and no domain has a handle once the home has freed its
// promise.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "sim/machine.hpp"

namespace troth::sim {

class Monitor {
 public:
  Monitor(std::uint32_t domains, Probes& probes) : probes_(probes), watches_(domains) {}

  // Call after each step of the machine. One with thousands of cells is looked at less often.
  void check(const Machine& machine);
  // Call for each copy that a domain sends, if memory is ample.
  void check_copy(const runtime::Address& address, std::uint32_t sender, std::uint32_t most) {
    expect(++watches_[sender].copies_sent[address] <= most, "a domain sent too many copies of a value");
  }

 private:
  using Address = runtime::Address;
  using Cell = runtime::Cell;

  struct Hash {
    std::size_t operator()(const Address& address) const;
  };
  // What a slot held at the last look.
  struct Shadow {
    Address address;
    std::uint64_t fingerprint = 0;  // 0 while it has no value
    bool shared_home = false;
  };
  struct Watch {
    std::vector<Shadow> shadows;
    std::size_t steps_to_skip = 0;
    boost::unordered_flat_map<Address, std::uint32_t, Hash> copies_sent;
  };

  void check_value(Cell& cell, Shadow& shadow);
  void check_lifetime(const Cell& cell, Shadow& shadow);

  Probes& probes_;
  std::vector<Watch> watches_;
  // A restore makes and drops cells for handles that a replay only passes by, so G3 starts with the first
  // task.
  bool running_ = false;
  boost::unordered_flat_map<Address, std::uint64_t, Hash> fingerprints_;
  boost::unordered_flat_set<Address, Hash> freed_;
};

}  // namespace troth::sim
