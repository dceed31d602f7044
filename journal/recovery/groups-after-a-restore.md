# A group must be the same wherever a restore puts its tasks

## The problem

Four systems of two `may_group` stages ran as groups on four stand-ins, beside a trunk that kept 40 MiB and so stayed wide. When the root's machine drained, 3,334 of 3,334 finished steps ran again,
and the job went on with no groups. After a kill, all 2,557 steps of the other machines did.

A group's bundle says which of its results are read outside it, and stages form a group only if no large result is. The first domain learnt that from a result's count of references,
which is whole only at the result's home. The part of a lost root goes to the machine that has its copy, and that is seldom the new first one. So every result counted as read.
Stages then formed no group. A marked group of several tasks got another bundle, with another hash, and began again.
A later stage was not even withheld, since the future that it reads had its home elsewhere.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Make the heir of the root's part the first machine | A part that fits no survivor is shared out, and its homes with it. That is likeliest for just these trunks, which are wide because they are large. |
| Save the verdict with each task | A checkpoint from before the offer has none, and a saved task's record would have to change |
| Let the heir judge the tasks that it loads | It has only a share of them if the part is shared out |
| **Ask the homes** | |

The weights of a promise's holders sum to zero. So the first domain sends its own weight, and the home says whether that cancels its own and it has no handle itself.
This is exact, like the freeing of a promise, and needs nothing saved. It costs one wave for each 512 results whose homes are elsewhere, and one more look for a quiet job. With no such result it costs nothing.
A restored stage that follows is now withheld whatever the order in which the tasks come, so the restore no longer sorts them.

The first design kept each answer for the rest of the attempt. That is wrong: a tied task may be let go to run in the trunk, and take the handle to another machine.
An answer now holds only while the proxy's weight is the same.

## What it gains

| | Before | After |
|---|---|---|
| Finished steps that ran again after the drain | 3,334 of 3,334 | 0 of 3,211 |
| The same after the kill, on the other machines | 2,557 of 2,557 | 0 of 2,436 |
| Simulated groups of three stages that were kept, with the root's machine replaced | 0 of 32 | 32 of 32 |
| The same for marked pairs | 0 of 32 | 32 of 32 |

Each figure on stand-ins is one run. The fault points `home-readers-overlooked` and `third-readers-overlooked` each drop half of the home's check, and the seeded tests then end in a deadlock.
