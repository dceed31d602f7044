# A clock that was set back emptied `lost` in a job's history

- **Found by** a model checking histories of requests.
- **Cause.** Whether a machine was given up during an attempt was judged by Unix times.
- **Fix.** The coordinator's steady clock decides.
- **Test.** tests/cluster/policy_test.cpp, `NamesALostMachineAlthoughTheClockWasSetBack`.
- **Cost.** None.
