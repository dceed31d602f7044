# Values whose futures form a cycle are never freed

**Still open.** The test is in `tests/open/test_memory.py`. G3 excepts it, `leaked_promises` counts it, and the error for memory names it.

**Found by** the models that built the promise protocol.

**Cause.** A promise is freed by its count of handles, and a value that holds a future keeps one.

| Way | Why not |
|---|---|
| Refuse the set that closes a cycle | Rings and graphs with back edges are valid values, and a cycle may close over several machines. |
| Do not count a value's future of itself | It mends only the shortest cycle. |
| Trial deletion in a quiet job, before it fails | It is sound on one machine: take off the counts that set values hold, and free what no remaining count reaches. But a blocked task, a checkpoint and a history also hold values, each by a count of its own, and a mistake frees live data. |
| The same over machines | Remote handles are weights that no home can trace to their holders, so it needs a new marking wave through every proxy and copy. |

**Attempt.** `experiments/free-cycles.patch` does trial deletion at each stall of a job that has one domain. With it, 300 dropped rings of 1 MiB pass through 64 MiB. It was not kept:

- On two machines the same job still fails. There, pollers take and drop handles during the search, even in a quiet job.
- So may a task's own threads, on one machine too. The search cannot pin what it reads, since the last handle is dropped without an atomic update.
- A job with 60,000 live promises and such a thread did not end in 30 s, in three runs. That was not traced. The search reads every promise at every stall.

It would risk a wrong answer to avoid, on one machine only, an error that says what is wrong.
