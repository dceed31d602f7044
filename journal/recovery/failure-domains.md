# Failure domains

**Problem.** Nothing knew of racks. The catalog's holders were the first five machines to come, so killing the first 7 of 72 stand-ins halted the cluster.
A lone machine's checkpoint went to the next by name, and a result's second copy anywhere. A random tenth of 2,000 machines had every copy of some part 49% of the time (calculated).

## The catalog

| Option | Verdict |
|---|---|
| Found it only when all machines have come | They are counted in the catalog, and a cluster may grow later. Reasoned. |
| Let the catalog choose by labels | It knows only the coordinator's 32 children, which may be one rack. Reasoned. |
| Add a sixth member, then remove one | A move that is dropped halfway leaves six, of which a rack may have three. Reasoned. |
| The coordinator suggests a move. The catalog removes a member, and fills its place as after a loss. | Chosen |

The catalog is a member short for 0.5 to 0.6 s of each move, and three moves took 6.5 s on 18 stand-ins. `up` starts five stand-ins that are far apart before the others, so they need none.

## A random tenth

Closed groups are the best that whole copies can do, so only more copies help. Sharing one pair of holders among many machines is worse until it is among dozens.
Parity was not built, since it needs a whole group's bytes at once. These are calculated, and a test draws 2,000 losses at three sizes:

| Machines | 3 copies | 4 | 5 |
|---|---|---|---|
| 256 | **8%** | 0.6% | |
| 1,000 | 28% | **2.5%** | 0.2% |
| 2,000 | 49% | 4.9% | **0.4%** |

The price is half as much copying again from 257 machines, and twice as much from 1,025, with the disk to match. That was not timed.
A fourth copy took a layout past its 40 bytes a machine, so partners are now sent as steps.

## Small jobs

A job that fits in one rack would have all of its copies there. One spare in another rack would get the whole job's checkpoint, and a spare for each machine would double the
failures that restart it. So such a job is laid over two racks, at the price of their slower link. If only one has free machines, it runs there unprotected.
