// Notes the libraries of a process that has this one preloaded.
#pragma once

namespace troth::runtime {

// Once. It covers those that are opened later too.
void watch_loaded_code();

}  // namespace troth::runtime
