// Attaches a domain to promises before any task of its own waits for them. The copies then stay in its cache.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// `to` may be this domain. Null cells are passed over.
void fetch_to(Dataflow& flow, Peer to, std::span<Cell* const> cells, std::int64_t priority);
void on_fetch_ahead(Dataflow& flow, Message& message);

}  // namespace troth::runtime
