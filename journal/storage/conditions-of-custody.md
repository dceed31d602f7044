# Four listed bugs that no software can tell from sound cases

**The problem.** The known issues had one wrong answer and three losses that had outlasted every fix near them. For each we looked for two histories that need different answers,
and in which everything that Troth can read is the same. Where those exist, a check must refuse both or neither. Such a case is a condition of the guarantees, and gets no detector.

## A variable that a job once took from its keeper

Up to 4e8ca06 a job saw its keeper's variables. Since 0.3.0 it sees only those in its record, so that it has the same on every machine and in every attempt.
A keeper has `SEED=2`, and a program that has a default for `SEED` is submitted without it. A user of 4e8ca06 expects 2. A user of 0.3.0 expects the default, as the manual promises.
The keeper, the command and the program are the same for both.

| Weighed | Why not |
|---|---|
| Fail a job that asks for a variable which only its keeper has | It needs a watcher of `getenv`, which a child or a read of `environ` passes. It fails sound jobs whose libraries merely look. |
| Refuse while the keeper has any variable that the job lacks | Every keeper has some |

The answer is right for the recorded variables. Giving `--env` or `--keeper-env` is 0.3.0's upgrade step.

## Holders that are restored while a later one is off

A cluster of one machine is backed up. In one history it is then lost, and restored. In the other it first gains a machine and does a job, and that machine is off at the restore.
The restored disk has the same bytes in both, and no address of the second machine. It must serve in the first, so it serves in the second, and says that there is no such job.

To wait for a machine that it has never heard of is to wait for ever. What can be known is used: a client's receipt says that the catalog has gone back, and a returning holder's results are set aside. Nothing is erased.

## An image of a whole disk

A copied folder [is known](../../docs/cluster/catalog.md#copies-of-a-cluster) by when it was made. An image has every byte, inode and date of its original.
It is then exactly a machine that has returned with an old disk, which must rejoin unasked. The two differ only in whether the original will run again, and that is a fact about the future.

A mark in the hardware, such as a disk's serial number, would refuse every virtual machine that is moved and every disk that is replaced, and would miss a snapshot that is rolled back.

## `forget` after a restore that left no trace

A stopped cluster is backed up. In one history it starts again without two machines, which have died. In the other it first does a job whose result goes to those two, and the rest are restored.
With no receipt and no letter of that job, every disk that is up is the same in both. `forget` exists for the first. To refuse both is to ask for `--force` whenever a machine dies while its cluster is stopped,
and that option would then override the refusals that [rest on evidence](../bugs/forget-after-a-restore.md) too.

`forget` erases nothing on the machines that it names. If they return, the result is set aside and can be read.
