# A function's first tasks pinned all of the memory between them

**Found by** a model testing eviction.

**How it showed.** Tasks that each read 24 MiB and then took 40 ran out of 128 MiB on eight workers, and fitted on two.

**Cause.** A function that had never run was predicted to need nothing. So its tasks all read their inputs back, and one that waits in an allocation cannot let them go.

**Fix.** While a machine has evicted values, and its live data is over 3/4 of the budget, a function's tasks pin an eighth of the budget between them, or run singly, until one has ended.

**Test.** tests/cluster/eviction/test_crowding_out.py.

**Cost.** Such a job can idle for one task of each function, but for no more than about a minute.

A large guess for the output was rejected: the waiting tasks would keep it after the truth was known, and run one at a time.

**Left.** Coroutines, a job that has yet to evict, and a function whose later tasks take far more than its first.
