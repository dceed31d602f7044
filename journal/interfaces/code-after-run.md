# The code after `troth::run` runs once, and its exit decides

## The problem

A keeper killed every node once the result was made, so on a cluster `troth::run` never returned. A loop of three calls printed three steps directly, and one step with exit status 0 under `troth run`.
A `main` that went on to check something and return 1 was done too, and so was a script whose second command never ran. A model porting a time loop found it.

## Options

| Option | Outcome |
|---|---|
| Refuse a second call in a direct run only | A program that is only ever submitted still loses its steps in silence |
| Return in every process | The code runs once for each machine and each group, and few of those have a result |
| Return in the root's process as soon as it has written the result | It would overlap with packing the result. But the other machines would see their links close before the coordinator knows of a result, and would end the attempt. |
| Return after the job is done | A failure would come after the result had been given |
| Return in the root's process when the coordinator ends the nodes | Chosen |

Only the last was built. The coordinator already keeps no result, and so leaves none to a successor, until every machine has checked its program.
The root's machine now makes that check after the exit, so the exit needed no record of its own. Every loss meanwhile costs what it did during those checks: the work since the last checkpoint.

## What an exit means

| The process | Verdict | Why |
|---|---|---|
| Exits with 0, having said that it returned | Done | A 0 by itself could be a script's, whose program was killed |
| Exits with another status | The job fails | Another attempt would repeat it |
| Calls `troth::run` again, or its script starts another Troth program for the job | The job fails | It is told to the keeper, since a loop or a script may drop the status |
| Dies of a fault signal | A crash, which fails the job the third time | As in a task |
| Is killed or stopped, ends before it has returned, or fails on a machine that has notice or a full disk | A new attempt | A fault that passes costs only time |

## What slow code changed

The end of a job used to be short, so nothing could interrupt it. An urgent job or a hold would have waited for ever behind a `main` that does not end, so the attempt now gives way by its usual deadline while that code runs.
A failure also used to wait for every machine to check its program again. One that was lost after its first check would have held the job for ever, so that first check now serves.

## What it costs

The job's end waits for the root's process to free its heap and exit, which the kernel used to do beside the copying of the result.
These are seconds from the root's value to `done`, as medians of five on a busy host, for one machine whose job has filled 2 GiB:

| Nodes | Before | Now |
|---|---|---|
| One, with a private heap | 0.03 | 0.03 |
| Two, which share their heap | 0.02 | 0.27 |

With 64 MiB, or for the tiny H-LU on three machines, no difference showed. So a shared heap costs about 0.12 s for each GiB on the root's machine.
If another process held that heap's file until the exit was known, the freeing would be beside the copying again. That was not tried.
