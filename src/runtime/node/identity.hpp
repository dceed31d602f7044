#pragma once

#include <string>

namespace troth::runtime {

// A hash of this executable and of how this machine's maths library rounds. Nodes that differ in either could
// give different results, so they may not join one job.
std::string identity();

}  // namespace troth::runtime
