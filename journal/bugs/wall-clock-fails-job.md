# A wrong clock decided whether a job waited or failed

- **Found by** a model reviewing the code. A model testing requests then showed it with a clock that was an hour fast.
- **Showed as** "out of memory" for a job that only had to wait for a machine to reboot.
- **Cause.** Whether a machine was long gone compared one coordinator's Unix time with another's.
- **Fix.** Both times are this coordinator's steady clock. A job that it inherits waits for any machine.
- **Test.** tests/placement/placement_test.cpp, `WaitsForAMachineUnlessItWasLongGoneAtSubmission`. `Placement` is given no Unix time.
- **Cost.** None.
