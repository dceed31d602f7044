// Judges from a finished job's figures whether more machines would help it.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

// Adds parallelism, idle_seconds and advice to the figures of `done`, if the program measured enough.
void judge_efficiency(Json& figures, const Usage& usage = {}, double restored_work_seconds = 0);

}  // namespace troth::keeper
