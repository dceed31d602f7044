# Limits of memory and of restores that were left

These were weighed by reading, and no fix was built. Those with an entry of their own are not repeated here.

## No fix is possible, or no promise is broken

| Limit | Why |
|---|---|
| A damaged evicted block fails a direct run | It was the only copy, and such a run has no checkpoint. To start again would repeat what it has printed, and its standard input may be gone. It fails by name. |
| Without a disk nothing is evicted, and on tmpfs checkpoints give way to the heap | Both would need memory that is not there. A checkpoint may be computed again, and must not fail its job. |
| A job that lost a machine on tmpfs had not ended after 49 s | It had filled 0.9 of eight machines, which is 1.03 of seven. A job that does not fit waits for the machine. The run was not repeated. |
| Unneeded droppable work may or may not crash | The program has a fault, and has said that the work may be skipped. Any result that it gives is the same. |
| A task that passes on the time, padding or bytes that it never wrote goes back to the root | It is not deterministic. Every checkpoint since its first effect has what it cannot repeat, and earlier ones are gone. |
| A copy of a hot value is sent again after it was evicted | The reader no longer has it. Under `--transport tcp` a machine's nodes share no memory, so each needs its own. |

## Open, though a fix is possible

| Limit | What it would take |
|---|---|
| Small values pass 3/4 of the budget slowly while a task polls | [No wait is right](../bugs/held-for-ever.md) unless the room can be taken back, so values under 2 KiB would have to be evicted. |
| One task's loop of small values is not held back | A look at the budget in each set, and a wait there. The loop may hold its consumers' lock or worker, so that wait needs all the cases that a large allocation has. |
| A restore makes a copy of a small shared buffer for each value | A name and a record for each such buffer, in checkpoints that share none too |
| Checkpoints wait for a task that has made very many promises | Its list of them on the disk, as a coroutine's history is |
| After a loss, a memo's key may get a second task | A question to the key's old home as well as its new one. The value is the same. With 200 keys and one machine of four lost, none ran twice. |
