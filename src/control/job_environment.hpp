// The environment that is recorded with a job. Its nodes have that one on every machine and in every attempt,
// and of their keeper's variables only those that it names. See journal/interfaces/recorded-environment.md.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

using Environment = std::map<std::string, std::string>;

// Its value is the names, with commas between, that each node takes from its keeper. Every job has it, except
// those of releases whose nodes had all of their keeper's variables.
inline constexpr const char* keeper_names_variable = "TROTH_KEEPER_ENV";

// These choose a BLAS's kernels. `submit` records its caller's, so that a job has the bits of a direct run.
inline constexpr std::array kernel_variables{"OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE", "MKL_CBWR",
                                             "MKL_ENABLE_INSTRUCTIONS", "BLIS_ARCH_TYPE"};

[[nodiscard]] Environment own_environment();

// What a job has unless its submitter says otherwise.
[[nodiscard]] Environment base_environment();

// Records a variable whose bytes need not be UTF-8.
void record_variable(Environment& recorded, const std::string& name, const std::string& value);

// The names that keeper_names_variable lists.
[[nodiscard]] Names keeper_names(const Environment& recorded);

// Whether it says what a machine lends to its processes, as an affinity mask does, or only tunes Troth. A
// node has its keeper's, unless the job gives one.
[[nodiscard]] bool belongs_to_machine(const std::string& name);

// The whole environment of a node.
[[nodiscard]] Environment environment_for_node(const Environment& recorded, const Environment& keepers);

// A line to add to the error of a program that did not start, if it lacked its keeper's LD_LIBRARY_PATH.
[[nodiscard]] std::string advice_on_variables(const Environment& recorded, const Environment& keepers);

}  // namespace troth::keeper
