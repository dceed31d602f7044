// The files in which a real node leaves its tasks' output and their trace.
#pragma once

#include "launch/launch.hpp"
#include "launch/trace.hpp"
#include "runtime/domain/topology.hpp"

namespace troth::runtime {

// Empty unless TROTH_TRACE names a file. Requires: no other thread runs yet.
launch::TraceSink open_trace(const launch::Launch& launch, const Topology& topology);

// Prints a line on stderr, or nothing if its disk is full.
void complain(std::string_view text) noexcept;

// The keeper ends a node without notice, so under one no stream may hold back what was printed.
// Requires: no node is forked yet.
void prepare_standard_streams(const launch::Launch& launch);

// Call it when the C++ streams have been given buffers of their own.
void note_untied_streams();

// Points stdout and stderr of a forked node at its own log.
void write_to_own_log(const launch::Launch& launch, std::uint32_t node);

}  // namespace troth::runtime
