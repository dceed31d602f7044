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
