# A simulator trap saw fewer and fewer checkpoints

**Found by** CI. `ATaskIsRecordedForADroppedCutAfterTheNextIsArmed` needs over 300 restores from 300 seeds. e7665cb gave about 390, and later code 290 to 320.

**Cause.** The trap stops a thread for up to 2 ms at each atomic operation in the code, about once in a run. So the simulated agent is as slow as its step has such places, and commits fewer cuts before the job ends.
Bisection led to 28a14ff, which added about a dozen. No rule of checkpoints is to blame:

| Experiment | Restores |
|---|---|
| The commit before 28a14ff, and 28a14ff | 380 and 314 |
| The commit before, with twelve idle loads in the agent's step | 317 |
| 28a14ff with its changes to the checkpointer, to the end of a job or to the budget's watch undone | 325, 322 and 305 |
| e7665cb and dc2c4d6, if the agent is never preempted | 795 and 857 |

**Fix.** A domain that is alone no longer tends its credit and copies, of which it has none. That gives about 360, and the original check is back.

**Cost.** None. The margin will shrink again if the agent's step gains many atomic operations on one machine.
