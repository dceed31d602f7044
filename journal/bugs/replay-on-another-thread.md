# A coroutine was replayed on one thread and resumed on another

**Found by** a model testing recovery. A coroutine that kept the address of a `thread_local` array gave a wrong sum after one node was killed. And all of a machine's coroutines, pinned ones too, ended on its first node.

**Cause.** Helper threads of the first node did the replays. The frame then held a helper's variable, while the same name meant a worker's once it was resumed.

**Fix.** A checkpoint records each coroutine's node. The loader hands each to a worker of that node as an *errand*, and the usual search of the frame then binds it to that very worker.
What a replay asks for, the homes and the blocks on the disk, moved into the domain's heap, since the other nodes are other processes.

Asking the first node for each cell and block was the other design. A history of two million awaits would have waited for two million wakeups.

**Test.** `test_a_coroutine_keeps_its_node_and_is_resumed_by_the_thread_that_replayed_it`.

**Cost.** Four bytes in a coroutine's record, and 40 bytes of the budget for each spilled block during a restore. A node's replays are dealt out to its workers in turn, not taken as each becomes free.
