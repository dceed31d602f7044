// Simulated time, processes and threads. One real thread runs every event in order of time, and then of
// scheduling. A run has a real process to itself, so nothing here is ever freed or unwound.
#pragma once

#include "control/loop.hpp"
#include "sim/dice.hpp"

namespace troth::keeper::simulated {

using namespace std::chrono_literals;

struct Machine;

// A keeper from its start until it dies, or a client.
struct Process {
  std::string name;
  Machine* machine = nullptr;  // null for a client
  bool is_dead = false;        // none of its events or threads runs again
  Instant paused_until{};
};

// Begins the run. With `traces`, log_line() prints.
void begin_run(std::uint64_t seed, bool traces);
[[nodiscard]] sim::Dice& dice();

[[nodiscard]] Process& new_process(std::string name, Machine* machine = nullptr);
[[nodiscard]] Process& current_process();
// `action` must not sleep.
void schedule(Process& process, Duration delay, Action action);
void start_thread(Process& process, Duration delay, Action body);
// Requires: there is one, as there is while any thread sleeps.
void run_next_event();

// The calling thread waits until `deadline`, or until it is woken under that `key`.
void park(const void* key, Instant deadline);
void wake(const void* key);

// Prints what went wrong, and ends the process of this run.
[[noreturn]] void violation(const std::string& what);

}  // namespace troth::keeper::simulated
