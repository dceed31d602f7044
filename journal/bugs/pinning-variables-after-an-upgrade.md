# An unfinished job of 4e8ca06 failed after an upgrade if it read `OMP_PROC_BIND`

- **Found by** a model testing upgrades.
- **Showed as** every machine being refused for a variable that differed from the checkpoint's.
- **Cause.** The keeper took the variables that pin threads from every job. Such a job's identity has each variable that it reads.
- **Fix.** It takes them only from jobs that have a recorded environment.
- **Test.** `JobOfAnEarlierRelease.KeepsTheVariablesThatPinThreads` in tests/cluster/job_environment_test.cpp.
