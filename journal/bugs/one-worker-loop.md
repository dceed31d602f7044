# A loop that makes more than the budget fails on a node of one worker

**Mended by [eviction](../memory/eviction.md).** The tests, for plain consumers and for coroutines, are in tests/cluster/eviction/test_eviction.py.

**Found by** the models that built the budget.

**Cause.** The loop's consumers are ready, but the only worker is blocked inside the loop's allocation. It goes on while there is room, and then fails the job with "out of memory". Several loops can do the same to several workers, at one task a second near the end, also while they wait to send to a machine whose results only their own can read.

## The fix that was undone

Near the limit, the blocked worker let a new thread run ready tasks in its place (`experiments/stand-in.patch`). A model that reviewed it found two worse bugs, in jobs that fitted and had been right:

| Program, on one worker | With the stand-in |
|---|---|
| Tasks share static scratch space | A wrong answer: a consumer overwrote it in the middle of the loop's allocation |
| A task allocates while it holds a lock that its consumers take | A hang |

A node of one worker runs one task at a time. That is how a program uses a library that is not thread-safe.

**Tests.** `test_no_task_runs_inside_anothers_allocation` and `test_a_task_may_allocate_while_it_holds_a_lock`.

## Why no other way of running them is sound

Only the consumers can free the memory, and they must run before the loop's task ends. The runtime cannot see what state the two share.

| Way | Why not |
|---|---|
| A stand-in only when the job would otherwise fail | It turns an error into a wrong answer. |
| On the blocked task's own stack | The same, and it changes `thread_local` variables too. |
| In a forked copy of the node | The copy has the half-written scratch space and the held lock, and what tasks leave in the process is lost. |

What remains is to move set values to the disk and back, which the runtime does not do. It was not attempted.
