# Checkpoints: epochs on messages, an armed window, and files that never change

## Problem

A failure ends the attempt, and the next starts from saved tasks and values. Saving must stop nobody, cost a few
percent, and never mix two runs.

## Options for recovery

| Option | For | Against |
|---|---|---|
| Restart the job | No cost without faults | Never finishes under frequent faults |
| Owners keep lineage | Re-runs little | An owner's death is fatal; counts are repaired in place; freed inputs make re-runs cascade |
| Stop the world, then scan | Simple | Waits for the longest task, and a scan of millions of cells idles every core |
| Incremental checkpoints by epoch | No failure handling on the data path; safe for tasks that are not deterministic | Copies live data once; repeats work that was not lost; coroutines need replay |

The last was built first, by reasoning. [Re-running only what was lost](rerun-or-roll-back.md) was built later, and lost.

## The cut

An early model found two faults in the first draft: a reply or a load from shared memory carried a value into an
older epoch, and the counts balanced while a set was still queued. The built design avoids both by construction.

- A domain has **one** epoch word for all its threads, every message raises it first, and a task reads it after its
  inputs. A load from shared memory therefore cannot leak.
- A worker publishes its epoch only between segments, so "every worker has moved on, and the outbox has been emptied
  since" means that the count of sent tasks and sets is final.
- The remaining trap is a task of the next epoch freeing an input before it is saved, on a machine that has not yet
  heard of the new epoch. Stamping releases would cure it, but relays add releases together. Arming every domain
  before any advances costs one more wave and saves a few milliseconds of garbage.

Pending tasks are found through the cell of their result, so one scan of one array finds everything and the fast path
pays two plain stores.

## New processes for each attempt

Keeping survivors' memory would make a restore faster, but a node may have died holding a lock of that memory. New
processes reload from files instead. A cell is made by the first mention of its address, so restoring needs no reserved
slots and saves no unset promises.

## Manifests as bitmaps

A list of live records would be 32 bytes for each of millions of values at each checkpoint. A saved value remembers its
file and index instead, and a manifest has one bit for each record.

## Coroutine history

A history that held the awaited *futures* would pin everything they reach: a driver that looks at the root of a matrix
would keep the whole matrix. So handles inside a history are bare addresses, and a replay reads the value from the history
and never from the promise. Reference counts then show by themselves which handles the rebuilt frame still has.

Histories stay in memory, up to 64 MiB each and a sixteenth of the budget in all. Past that one is dropped, and checkpoints
wait until its coroutine ends. Moving old history to disk was planned and is not built.

## Saving, copying and restoring, in 0.4.0

A suspended coroutine is saved as its arguments and its history, and is replayed with its effects suppressed, by a worker of
the node that it was on, before the large values are read. Replays that allocate take turns once an eighth of the budget is in use.
When histories hold a sixteenth of the budget they move to *spill* files, which small ones share. A checkpoint seals those, and takes them by a second name.

Idle cores share the scan and the writing, and a quarter of the cores do so even if none is idle. A job that follows the quiet machines uses an eighth.

Keepers copy each domain's files to a second machine, and from 65 machines up to more. Each file starts on its way there, and to the disk, as soon as it is written.
The keeper keeps its connections and the parts' indexes between cuts, but a restore reads the indexes from the disk.
Copies are paced, at 96 MiB/s or so as to take a second, over two connections or more. Once every part is copied and synced, the coordinator commits the
checkpoint. After a failure, new processes load the files, rebuild the weights and go on from
the last cut. Every core loads, and one thread queues the tasks, most urgent first. A domain reads only its own part and any that it takes over, whole or
as some of its 64 *shards*. It sends the weight of its handles to their homes, or
up the tree for a hot promise, one batch at a time to each, and is told where their windows are. Each part also names its *logical machine*, the position that teams and places refer to, so
work stays with its values although the domains are numbered afresh.

A domain that has exchanged no task, value or handle since just before the last checkpoint *salvages* its work when the attempt ends. It cuts a newer part by itself,
which stays on its machine and is loaded in place of the old one. The next attempt waits for that for half the time since the checkpoint, and 3 s at most.

For a final cut, workers sleep once their tasks end, and the cut begins at once. They work on while its drain lasts beyond 1.5 s, since that may be waiting for them. Another cut then follows, and waits longer.

The first cut is at 2 s. Each later one comes 0.7 to 20 s after the last, but not before that is recorded. Within that range the interval is sixty times what
a checkpoint wastes for each core of the busier machines: the keeper's bookkeeping, the scan, and writing and copying the bytes that die within about 8 s. Values that last are written once anyway.
The bookkeeping counts as 4 ms, and 0.2 ms for each MB that the keeper reads again at every cut: the program, and all inputs if one is the standard input.
With several domains, that price is multiplied by the square of the share of cores that are busy, down to a sixteenth, or by a half in a job that follows the quiet machines.
A lone domain, whose one machine fails less often, waits up to twice as long.

From the cluster's second loss of a machine, each attempt is told at its start how long it may expect between losses: by the cluster's latest four and the job's share of its machines, or by the job's own if that is less.
The interval is then at most √(2 × the price × that time). The first cut and the shortest interval shrink to a fifth of that time, down to 0.1 s. Groups keep their own rule.
`CutPolicy`, in `runtime/checkpoint/cut_policy.hpp`, has these constants. `TROTH_CHECKPOINT_MS` fixes the interval.
