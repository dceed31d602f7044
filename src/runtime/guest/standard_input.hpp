// The standard input is main()'s until troth::run. From then on only troth::standard_input() has the rest of
// it, and the program's descriptors and streams lead to a decoy.
#pragma once

#include <string>

#include "launch/launch.hpp"
#include "troth/buffer.hpp"

namespace troth::runtime {

// The task of troth::standard_input().
buffer<char> read_standard_input();

// From now on troth::standard_input() fails with that error.
void withhold_standard_input(const char* why);

// Once, before the nodes are forked. Throws std::system_error.
void take_standard_input(const launch::Launch& launch);
// For what the program does after a job that has succeeded.
void give_back_standard_input();

// A word of the form " NAME=VALUE" that says how much main() has used, or "". Every machine must have the
// same.
[[nodiscard]] std::string input_fingerprint();

// The job's error, or null. It covers every process of this domain, and suits a signal handler.
[[nodiscard]] const char* misuse_of_standard_input();

}  // namespace troth::runtime
