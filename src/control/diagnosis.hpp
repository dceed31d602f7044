// Says from a job's figures where its time went, and what would save some. The report, `troth why` and the
// dashboard all show these words. See journal/reports/why-a-job-is-slow.md; the thresholds are in
// diagnosis.cpp.
#pragma once

#include "control/findings.hpp"

namespace troth::keeper {

// Adds `time`, `advice` and what follows from them to the figures of `done`, if it measured enough.
void diagnose(Json& figures, const Usage& usage = {}, double restored_work_seconds = 0);

// None unless the job has been diagnosed.
[[nodiscard]] Names describe_diagnosis(const Json& job);
// The same for a running job, from its answers to {spending}. None if it has just begun, or stands still.
[[nodiscard]] Names describe_diagnosis(const Findings& findings);

}  // namespace troth::keeper
