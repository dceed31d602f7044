# The largest simulation timed its host

- **Found by** CI, in which `largest_simulation` passed its limit of 600 s, on two machines.
- **First guess:** a change to dropping had made the simulated job longer. That was wrong. With other work beside it, one run each took 554 s at 180993d5, 540 s before that change and 546 s after it.
- **Cause.** The test itself. It injects no fault, and its work is fixed by its seed: 23,009,530 steps, over 13 GB of memory. So its limit measured the host, with a tenth to spare.
- **Fix.** The test fails at 24.7 million steps, which is what 600 s allowed at the pace above. The simulator reports a hang by itself, as before. The limit on the clock is 1,500 s, and is left only for a simulator that loops. The workload and seed are unchanged.
- **Cost.** Steps that merely got slower no longer fail this test.
- **Test.** `largest_simulation`. It failed with a lower bound.
