// Everything that decides a simulated run, apart from its program.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "launch/trace.hpp"
#include "runtime/domain/topology.hpp"
#include "runtime/place/steal_rules.hpp"
#include "sim/dice.hpp"
#include "sim/stalls.hpp"

namespace troth::sim {

using namespace std::chrono_literals;

// Each domain has one link.
struct NetworkModel {
  Duration latency = 10us;  // one way
  Duration mean_jitter{};   // added to it, exponentially distributed; a pair's packets stay in order
  double bytes_per_nanosecond = 12.5;
  Duration packet_cost = 2us;  // at each end
  // A link serves both directions from one queue, in which no packet passes another.
  bool has_one_queue = false;
  // If set, each pair of domains also has a pipe of its own. Those between zones are slower and longer.
  struct Pipes {
    double near_bytes_per_nanosecond = 0;
    double far_bytes_per_nanosecond = 0;
    Duration far_extra_latency{};
    std::uint32_t zones = 1;
    std::size_t buffer_bytes = 0;  // that queue below the transport, where nothing urgent can pass them
  };
  std::optional<Pipes> pipes;
  // What moving them takes from the cores, at each end.
  Duration cpu_for_packet{};
  double cpu_nanoseconds_for_byte = 0;
  // One chain in this many is held up for as long as `longest_delay`, while others pass it.
  std::uint32_t delayed_one_in = 0;
  Duration longest_delay{};
  Stalls stalls;
  bool plain_verbs = false;  // see plain_verbs.hpp
};

// Threads lose their processor at atomic operations; see preemption.hpp.
struct Preemption {
  std::uint32_t sites_one_in = 0;  // of the places in the code; 0 means none
  Duration longest{};
};

// In each "one in", 0 means never.
struct Faults {
  std::uint32_t ended_attempts = 0;
  std::uint32_t pauses = 0;  // this and the next two are for each attempt
  std::uint32_t partitions = 0;
  std::uint32_t squeezes = 0;  // something else fills a domain's memory, up to where copies are evicted
  std::uint32_t abandon_one_in = 0;
  std::uint32_t full_disk_one_in = 0;
  std::uint32_t damage_one_in = 0;
  bool refuses_replays = false;    // the program may fill its buffers differently each time
  bool refuses_spills = false;     // the disk has no room for histories
  std::uint32_t hung_mounts = 0;   // each attempt has one, until this many have been found
  std::string_view fickle_task{};  // it may not repeat its effects
  std::uint32_t chills = 0;        // for each attempt: a domain evicts all that it can, again and again
  std::uint32_t rotten_files = 0;  // of evicted values, at most
};

// Machines die for good, and the next attempt starts at once. Requires: domains are even.
struct Loss {
  Duration at{};  // from an attempt's start; 0 means never
  std::uint32_t machines = 1;
  bool replaced = false;    // by as many empty ones
  std::uint32_t times = 1;  // in one attempt after another

  [[nodiscard]] bool ends(std::uint32_t attempt) const { return at != 0ns && attempt <= times; }
  // They are neighbours, a third of the way along.
  [[nodiscard]] bool takes(std::uint32_t domain, std::uint32_t domains) const {
    return domain - domains / 3 < machines;
  }
};

struct Settings {
  std::uint64_t seed = 1;
  std::uint32_t domains = 4;
  runtime::Topology::Shape shape;
  std::uint32_t domains_on_a_machine = 1;  // which only the overlay knows
  bool uneven = false;     // domains have up to `shape`, and each attempt has its own number of them
  bool attrition = false;  // instead, most stay from one attempt to the next, and a few leave or join
  std::size_t memory_bytes = std::size_t{4} << 30;

  NetworkModel network;
  Duration task_overhead = 300ns;
  double speed_spread = 0;   // machines compute up to this much more slowly than spend() says
  double last_slowness = 1;  // and the last one this many times more slowly still
  Duration wake_time = 5us;  // of a thread that sleeps
  Duration jitter{};         // the most that any thread is late by
  Preemption preemption;
  bool crowded = false;  // idle workers sleep at once
  bool surveys = true;   // see Housekeeper::Options
  runtime::StealRules stealing{};
  Duration patience_with_tasks = 10s;  // the attempt ends this long after one gets stuck

  bool monitored = true;  // the guarantees are checked after each step
  launch::TraceSink write_trace;

  bool prints_costs = false;  // of each function, at the end
  bool checkpoints = false;
  bool groups = false;  // or else that hint is ignored; see dispatcher.hpp
  std::optional<Duration> checkpoint_interval;
  double disk_bytes_per_nanosecond = 1;
  Duration commit_time = 1ms;
  bool copies_take_time = false;  // a commit also waits as long as the keepers would pace its copies
  // When the first attempt's domain 0 hears that a final cut is on, then off, and so on. No other hears.
  std::vector<Duration> final_cut_news;
  Loss loss;
  Faults faults;
  std::uint32_t most_commits_before_end = 9;  // of an attempt that is to end
  Duration fault_window = 20ms;               // after an attempt starts
};

// A small cluster with a bad network, tiny checkpoint intervals and, if asked, faults.
Settings hostile_settings(std::uint64_t seed, bool with_faults);

}  // namespace troth::sim
