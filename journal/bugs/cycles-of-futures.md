# Values whose futures form a cycle are never freed

**Still open.** The test is in `tests/open/test_memory.py`. G3 excepts it, `leaked_promises` counts it, and the error for memory names it. No code was tried.

**Found by** the models that built the promise protocol.

**Cause.** A promise is freed by its count of handles, and a value that holds a future keeps one.

| Way | Why not |
|---|---|
| Refuse the set that closes a cycle | Rings and graphs with back edges are valid values, and a cycle may close over several machines. |
| Do not count a value's future of itself | It mends only the shortest cycle. |
| Trial deletion in a quiet job, before it fails | It is sound on one machine: take off the counts that set values hold, and free what no remaining count reaches. But a blocked task, a checkpoint and a history also hold values, each by a count of its own, and a mistake frees live data. |
| The same over machines | Remote handles are weights that no home can trace to their holders, so it needs a new marking wave through every proxy and copy. |

The last two risk a wrong answer to avoid an error that says what is wrong.
