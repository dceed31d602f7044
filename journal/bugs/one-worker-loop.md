# A loop that made more than the budget failed on a node of one worker

**Found by** the models that built the budget, and then admitted in the manual.

**Cause.** The loop's consumers were ready, but the only worker was blocked inside the loop's allocation. It went on while there was room, and then failed the job. Several loops could do the same to several workers.

**Fix.** Near the limit, a worker that starves ready tasks *stands aside*. A new thread, with a Worker of its own for the same slot, runs them until the need fits, while the first waits for it.
The slot keeps the blocked segment's epoch, so a checkpoint still waits for that segment.

Running them on the blocked task's own stack would have changed its `thread_local` variables under it. A spare worker for each node would have changed every count of workers.

**Still open.** A stand-in runs no coroutine, since a frame may keep the address of a variable of that short-lived thread.

**Tests.** `Order.TheOnlyWorkerStandsAsideForItsLoopsConsumers` and `test_a_loop_stands_aside_for_its_consumers`.

**Cost.** A thread's start for each eighth of the budget that such a loop makes. A task that allocates while it holds a lock which a ready task wants would now hang there, where it used to go on into the last eighth.
