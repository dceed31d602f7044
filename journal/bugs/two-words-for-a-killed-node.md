# A killed node's signal was sometimes not named

- **Found by** repeats of the whole suite under load.
- **Showed as** "node 0 was killed" in a job's history, where it is usually "killed by signal 9 (SIGKILL)". That failed a test in tests/clients/test_inherited.py.
- **Cause.** The keeper learns of a death from `waitpid` or from its look at /proc, whichever is first, and each had its own words.
- **Fix.** Both use one function.
- **Test.** tests/cluster/sampler_test.cpp.
- **Cost.** None.
