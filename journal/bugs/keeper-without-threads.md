# A keeper exited when it could start no thread

**Found by** a model testing the core. The user's other processes filled `ulimit -u` for 4 s, and the keeper ended with "Resource temporarily unavailable". So does 0.3.0's.

**Cause.** `in_background` let `std::thread`'s error out, and on the loop nothing catches that.

**Fix.** The loop keeps such work, and tries again every 50 ms. A request that gets no second thread is served on its own.
Waiting in `in_background` would be simpler, but the threads that use up the limit may themselves be waiting for the loop.
A model testing this found that commands then called the cluster "not running", since the keeper hung up on a caller for whom it had no thread. The caller now waits.

**Test.** tests/cluster/families/test_process_limit.py. **Cost.** None.
