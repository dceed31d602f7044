#pragma once

#include <string>

namespace troth::runtime {

// Words of the form NAME=VALUE, for this executable and for how this machine's libraries round and tell the
// time. Nodes that differ in one could give different results, so they may not join one job.
std::string identity();

}  // namespace troth::runtime
