// A loopback relay that cuts a stream at odd places, slows it, damages it and resets it.
#pragma once

#include <list>
#include <random>

#include "network.hpp"

namespace troth::rma::test {

class Proxy {
 public:
  Proxy(std::string target, unsigned seed);

  // Moves up to `step_bytes` each way on each connection.
  void step();
  // Resets every connection, losing what is in flight.
  void reset();
  [[nodiscard]] const std::string& address() const { return port_.address; }

  std::size_t step_bytes = 100'000;
  double reset_chance = 0;                                // for each time that bytes move
  bool reset_one_end = false;                             // half of those resets go unseen by the target
  double damage_chance = 0;                               // of one changed bit, each time that bytes move
  std::function<void(Payload&)> watch = [](Payload&) {};  // sees, and may change, what a caller sends
  std::size_t resets = 0;
  std::size_t damages = 0;
  std::size_t accepted = 0;

 private:
  struct End {
    Descriptor socket;
    Payload unsent;
  };
  struct Pair {
    End caller;
    End target;
  };

  // Returns false if the pair is to end.
  bool move(End& from, End& to, bool from_caller);

  Listener port_;
  std::string target_;
  std::mt19937 random_;
  std::list<Pair> pairs_;
  std::list<End> forgotten_;
};

}  // namespace troth::rma::test
