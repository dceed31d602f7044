# Jobs between attempts waited for each other for ever

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** a sweep of one-machine jobs that all crashed stayed `running` on idle machines, and blocked the queue. Two jobs that each needed the other's machine for memory could do the same.
- **Cause.** A waiting job kept its claim on machines that it would no longer use, and claims bound older jobs too.
- **Fix.** The choice of machines moved into `Placement`, which has no clock and three stated invariants. A job claims only what it would use, and an older job that cannot otherwise start takes a younger one's idle machines. A job whose inputs are out of reach keeps its place for a minute, where a later job used to pass it at once, and then holds nothing.
- **Test.** tests/placement: `placement_test.cpp` runs 1,800 generated queues with generated faults, and `SweepTest` real ones.
- **Cost.** None. The generated queues found a flaw in the first fix: a job that had once met a full disk on every machine retried only the one that was still full.
