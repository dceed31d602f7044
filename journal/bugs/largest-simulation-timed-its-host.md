# The largest simulation timed its host

- **Found by** CI, in which `largest_simulation` passed its limit of 600 s, on two machines.
- **First guess:** a change to dropping had made the simulated job longer. That was wrong. With other work beside it, one run each took 554 s at 180993d5, 540 s before that change and 546 s after it.
- **Cause.** The test itself. It injects no fault, and its work is fixed by its seed: 23,009,530 steps, over 13 GB of memory. Two runs of one program had just that count, and took 558 s and 621 s. So the limit measured the host.
- **Fix.** The test bounds its steps and its idle steps at 7% over today's, which is what 600 s allowed at the faster of those paces. The limit on the clock is 1,500 s, for a run that never ends. The workload, seed and other checks are unchanged.
- **Checked by** a model that had not written the change. It agreed that the test was wrong, and found the first form less strict in three ways. Idle steps had no bound, and now have. A livelock still fails, but later. The third is the cost.
- **Cost.** Steps that merely take more CPU no longer fail this test, until they take 2.7 times as much. To bound that would be a timed test of speed.
- **Test.** `largest_simulation`. Each bound failed when it was set lower.
