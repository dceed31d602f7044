# A task that returned a droppable task's future kept it needed

**Found by** a model testing the core.

**How it showed.** A search whose trials were started by tasks never ended.

**Cause.** The runtime's task that passes the value on was in no scope, so nothing dropped it when its own result had no reader.

**Fix.** On a machine that has had droppable work, it is watched as a gate is.

**Test.** `Dropping.ATaskThatReturnsATrialsFutureDoesNotKeepIt`.

**Cost.** An entry in a hash table for each such task there.

The test then hung on some seeds. The starting tasks were slight, and so had one rank, and an endless trial starved an earlier one. A trial's rank now ends with its spawner's number.

**Left.** If another machine has stolen the starting task, nothing tells it that the result has no reader. Nor is a task watched that returned its future before the machine had any droppable work.
The first would need a message from the result's home, and the second an entry for every returned future in every job. Neither was tried.
Their open tests are in tests/open/test_simulated.py.
