# A loop of small spawns overfilled another machine

**Found by** the model that fixed [small-pairs](small-pairs.md). A chain of 300,000 brief tasks, pinned to a second machine of 64 MiB, ran out of memory there, as at e7665cb.

**Cause.** Only arguments of 4 KiB or more needed credit, and a loop looked only at its own machine's room.

**Fix.** From a task's 1,024th child on, its small spawns for other machines count against the same window, 64 KiB at a time, and are claimed apart.
The receiver grants such a claim if it has room for a loop of its own, or else if its unfinished tasks have not grown since it last had. So a loop for a full machine goes on as its tasks end, even while another task polls.

**Considered.** The load report's flag for a machine that is short of memory. It comes every 100 ms, in which a loop can send 50 MB, and nothing bounds the overshoot if the receiver's housekeeper loses its core.

**Tests.** `Arrival.ALoopOfSmallSpawnsWaitsForRoomOnAnotherMachine` and `Spawner.ALoopForAFullMachineGoesOnAsItsTasksEnd`.

**Cost.** A loop that gets an eighth of a budget ahead of its receiver waits a round trip. If its tasks cannot end before it does, it waits at the receiver's level as a local loop would.

**Left.** A model that reviewed it found two faults, which have no test. Beside a poll, 90,000 tasks that wait for the end of their own loop now hang it, since a wait for credit gets no yield. And 300,000 tasks on two workers still ran out of memory in one of two runs, which was not traced.
The window is an eighth of the budget, so a receiver whose live data leaves it less than that can still overflow. Steps that each spawn a few for another machine are not counted.
