// What the simulated network carries, and what it finds at the far end.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <functional>

#include "rma/agent.hpp"

namespace troth::sim {

// Its count is not atomic, since a thread could be preempted there.
template <class T>
using Counted = boost::intrusive_ref_counter<T, boost::thread_unsafe_counter>;

struct Poller;

// A chain, or one plain verb or its result.
struct Flight : Counted<Flight> {
  Flight(rma::Peer from, rma::Bytes record) : from(from), record(record.begin(), record.end()) {}
  [[nodiscard]] const rma::Post& post() const { return rma::Post::at(record); }

  rma::Peer from;
  std::vector<std::byte> record;  // a verb's has only the header
  std::size_t unsent_bytes = post().wire_bytes();
  Duration extra_delay{};
  std::function<void(Poller&)> verb;
};
using FlightPointer = boost::intrusive_ptr<Flight>;

// A thread that drives the network.
struct Poller {
  rma::Exposure& exposure;
  rma::Allocator& allocator;
  rma::Agent agent;
  std::vector<FlightPointer> outgoing;
  // These two wait for the completions to be handled.
  std::vector<FlightPointer> held_back;
  std::vector<std::vector<std::byte>> views;
};

}  // namespace troth::sim
