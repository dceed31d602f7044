// Lets a domain cache a value that holds futures, without keeping their promises alive.
//
// A proxy's *husk* is an image of its value, which names those promises and has no weight on them. When the
// proxy is cached only the husk stays. A later reader makes a copy from it, whose handles take their Shares
// of a fresh seed, as if the home had sent it. The proxy has then *borrowed* that seed, and tells the home in
// the same message as its weight. The home settles it with the seeds that it lent itself.
//
// That is safe because a proxy with a reference has weight, or its relay window has. So the home keeps the
// value, which keeps its promises, until it has heard of the seed. See models/husk.pml.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// For a proxy whose value has just come. Requires: the caller has a reference.
void make_husk(ThreadContext& context, Cell& proxy, Parcel& value);
// Ends an attach that has not been posted, unless the proxy has no husk.
bool fill_from_husk(Dataflow& flow, Cell& proxy);

}  // namespace troth::runtime
