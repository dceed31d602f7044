# A checkpoint read a value that a passed worker was freeing

- **Found by** [the runtime's simulator](../testing/simulator.md), in one seed of 20,000 of `groups`, as a crash in the scan.
- **Cause.** A worker that frees a value first looks whether a cut is armed. That sufficed while every cut waited for all workers. But a cut now passes a task that runs long, and a worker that loses its core between the look and the freeing seems to be one.
- **Fix.** It moves the value's stamp beyond every cut, and looks again. The fence of the passing orders the two. That is one more store and load for each value, and has not been timed.
- **What failed.** A stamp of 0, which the simulator's monitor takes for a value that its last reader has claimed.
- **Test.** `CheckpointTrap.ACutIsArmedAndPassesAWorkerThatIsFreeingAValue`, whose seed 49 crashed without the fix. That is too rare for a fault point.
