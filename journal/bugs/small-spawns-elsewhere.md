# A loop of small spawns overfills another machine

**Mended later. Found by** the model that fixed [small-pairs](small-pairs.md). A chain of 300,000 brief tasks, pinned to a second machine of 64 MiB, ran out of memory there, as at e7665cb.

**Cause.** Only arguments of 4 KiB or more needed credit, and a loop looked only at its own machine's room.

**Tried.** From a task's 1,024th child on, its small spawns for other machines count against the same window, 64 KiB at a time, and are claimed apart.
The receiver grants such a claim if it has room for a loop of its own, or else if its unfinished tasks have not grown since it last had. So a loop for a full machine goes on as its tasks end, even while another task polls.

**Considered.** The load report's flag for a machine that is short of memory. It comes every 100 ms, in which a loop can send 50 MB, and nothing bounds the overshoot if the receiver's housekeeper loses its core.

**Why it was undone.** A model that reviewed it found two faults. Beside a poll, 90,000 tasks that wait for the end of their own loop hung it, since a wait for credit gets no yield, and e7665cb ends that job.
And 300,000 tasks on two workers still ran out of memory in one of two runs. A hang is worse than a named failure. The code is `experiments/credit-for-small-spawns.patch`.

**Test.** `test_a_loop_of_small_spawns_waits_for_room_on_another_machine`, in tests/cluster/eviction/test_eviction.py.
