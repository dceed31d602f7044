# A job failed for files on machines that had joined after the backup

- **Found by** the coordinator's simulator, and reproduced by a model reviewing the admitted bugs. A model testing the operator's tools found the same for a job that reads another's result.
- **Showed as** a job that failed for good within seconds of a restore, while two machines that were off had all its files.
- **Cause.** A job waited only for listed machines, for ten minutes, and never for its source's holders.
- **Wrong guess.** [That nothing could tell the coordinator to wait](unnamed-holder-not-awaited.md). The other keepers had seen those machines.
- **Fix.** Each keeper notes the members that it has seen in `keeper.met`, beside its kept files. A coordinator asks for those that it lacks, and lists them as down and [unheard](forget-took-an-unheard-machine.md). A job that misses a file waits while any machine is unheard.
  In a large cluster, the search of every machine is now repeated when one returns.
- **Left.** If every disk that is up was restored whole, none knows of the newcomers. Nor is one listed that was forgotten while it was unheard, and joined again in the lost past. Any other that came back is told by its boot, which a tester showed to be needed.
- **Tests.** `WaitTest` in tests/cluster/account/test_unheard.py.
- **Cost.** A keeper syncs one small file when the members change, at most once a tick in a large cluster. A job that misses a file waits until the machine returns or is forgotten.
