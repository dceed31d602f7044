// A random program as a table, with what a sequential evaluation says each of its steps gives.
#pragma once

#include <vector>

#include "sim/dice.hpp"
#include "troth/hints.hpp"

namespace troth::sim {

using StepId = std::uint32_t;

// The way in which a step's value comes to be.
enum class Way : std::uint8_t {
  plain,      // a task of its inputs
  coroutine,  // it awaits them in turn, and catches their errors
  tail_call,  // `depth` tasks each return the next
  forwarded,  // the same, but each spawns something else afterwards
  echo,       // a task returns the future of its first input
  handed_on,  // a promise passes through `depth` tasks before one sets it
  kept,       // a coroutine makes a promise, and holds it while it awaits
  boxed,      // its inputs travel inside futures nested `depth` deep
  carried,    // its value travels as an argument
  ready,      // it is set when it is made, and reads nothing
  dropped,    // its promise is dropped unset
  throws,
  routine,  // a task spawns the steps of `body`
  driver,   // a coroutine does, and awaits some as it goes
};

struct Step {
  Way way = Way::plain;
  std::uint64_t salt = 0;
  std::uint32_t depth = 0;
  std::size_t words = 1;
  std::size_t table_words = 0;  // of a buffer that it makes for other steps to share
  bool shares_table = false;    // its value holds that of its first input
  bool reads_mount = false;
  Duration takes{};
  std::vector<StepId> inputs;
  std::vector<StepId> body;  // its last step gives the value

  // From the sequential evaluation.
  std::uint64_t digest = 0;
  bool fails = false;
};

struct Plan {
  std::vector<Step> steps;  // the root is the last
  std::uint64_t tasks = 0;
};

// What a coroutine takes for the digest of an input that failed.
inline constexpr std::uint64_t failed_digest = 0xbad;

// `domains` decides how many readers a hot value gets.
Plan draw_plan(std::uint64_t seed, std::uint32_t domains);

}  // namespace troth::sim
