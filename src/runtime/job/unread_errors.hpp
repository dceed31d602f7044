// Finds, at the end of a job, the exceptions that no task of any domain caught.
#pragma once

#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"

namespace troth::runtime {

// Makes this domain answer from its ledger.
void answer_for_errors(Waves& waves, const Domain& domain);

// For domain 0. One wave gathers the ledgers, and a second fetches the first few messages.
void find_unread_errors(Waves& waves, const std::function<void(UnreadErrors)>& done);

}  // namespace troth::runtime
