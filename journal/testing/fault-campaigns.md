# Fault campaigns

`troth-chaos` judges the system only by what its clients sent and got back. This is what its campaigns found.

## Up to 0.2.0

Every row has each named scenario and fresh seeds, and all but the last have `hundred`. All ran on a 32-core virtual machine with other work on it.

| Commit | Runs | Of them `random` | Faults | Jobs | Reads checked | Runs that broke a promise | Runs that broke off |
|---|---|---|---|---|---|---|---|
| `b3f20ba` | 166 | 74 | 1,599 | 1,445 | 632,513 | 3 | 0 |
| `0c86c28` | 124 | 50 | 1,043 | 966 | 407,776 | 0 | 1 |
| `8b45ed2` | 235 | 60 | 1,880 | 1,236 | 410,416 | 9 | 0 |
| `8539dc9` | 155 | 48 | 1,206 | 1,065 | 419,674 | 0 | 0 |
| `3bfdfb9` | 156 | 48 | 1,292 | 1,147 | 482,679 | 0 | 1 |
| `c100654` | 155 | 48 | 1,179 | 1,271 | 508,504 | 1 | The same 1 |
| `7c081fc` | 149 | 48 | 1,110 | 1,139 | 435,112 | 0 | 0 |
| `5f1d583` | 139 | 48 | 1,051 | 1,200 | 455,526 | 0 | 0 |
| `a0a0feb` | 140 | 48 | 963 | 1,124 | 448,299 | 0 | 0 |
| `2139289` | 140 | 48 | 907 | 1,185 | 486,955 | 0 | 0 |
| `d0d266e` | 83 | 24 | 570 | 587 | 249,452 | 0 | 0 |

No run gave a wrong read or result, or lost a job, but at `c100654` the job of `hermits:511` never ended. In the last row, 5 of the 8 `hermits` runs kept work from after a checkpoint,
363 steps in all. `many` had up to 130 machines at `8539dc9`.

| Commit | Runs | What went wrong | Mended in |
|---|---|---|---|
| `b3f20ba` | 3 | `nodes.stay`: a node on a full disk aborted when it should have exited. | `0c86c28` |
| `0c86c28` | 1 | The job of `hundred` ended, with the right result, before the harness could kill two holders. | `b25a472` |
| `8b45ed2` | 7 | `places`: a survivor left its places for those of a lost machine. | `10b1b6f` |
| `8b45ed2` | 2 | `hermits_cancelled` struck again before the catalog was whole, so the cluster rightly stalled. In one, a node had taken etcd's port. | `d63d1bc`, and the scenario now waits |
| `3bfdfb9` | 1 | `down_and_up:401`: `troth wait` gave up at once on a keeper that was starting, although the job went on. | `2840149` |
| `c100654` | 1 | `G6.advances` and `no-pile` in `hermits:511`: one of the catalog's three holders was killed, and another's disk filled. That one could not read its copy back, and went on counting it as lost once there was room. With every machine back, the cluster asked for `troth forget` until the run's limit. | `7c081fc` |

A repeat of one of the two `hermits_cancelled` runs found that a coordinator that is cut off refused `troth delete`. `73d468d` mends that.

Twelve runs of programs built with 0.1.0, under the keepers of `8297f94`, broke no promise.

With the keepers' `fsync` turned into a call that does nothing, `power_loss_when_done` fails, as it must.

With a runtime altered to keep a machine's work whatever it has exchanged, three of four `hermits` runs fail. With one that overlooks only the messages
that it received, none of 12 does: that fault is left to the [simulator](../../docs/internals/testing.md#the-simulator).

## After the change of transport, protocol and checkpoint format

The harness gained jobs with helpers, shared buffers, updates in place and files in pieces, and faults that change bytes or half break a machine.
From `7026997` to `843a29c`, 495 runs injected 4,852 faults into 4,138 jobs and checked 1,195,588 reads, on a 32-core virtual machine with a load average of 30 to 95.
No run gave a wrong read or result, or lost a job. Ten failed, and one more passed only because its limit was 150 s. None of these was due to the load.

| Runs | What went wrong | Mended in |
|---|---|---|
| `random:31119` twice, `random:31308`, `blamed_machine_has_checkpoint:4` | A job of one machine was handed to the only machine with its checkpoint, which it also avoided for its crashes. It made 13,000 attempts in 150 s, and blocked the queue. | `e0a9397` |
| `catalog_decays:2`, `catalog_decays:4` | Damage in etcd's log was never repaired. Once most holders had some, a restart left the cluster asking for `troth forget`. | `8599a0d`, `843a29c` |
| `lossy_card:1`, which passed | A coordinator that lost 40% of its packets took 88 s to accept a job, and made the sound machines sit out. The scenario now requires acceptance within the default timeout. | `8599a0d`, `e3f5185` |
| `driver:1101` | A coroutine's history spilled without bound: 19 GB of files for 4 MiB of live data. | `127c954` |
| `copied_again:1101` | For 50 ms, `status` listed a wiped machine as a sound holder of the catalog. The scenario then struck the next, and the majority was gone. | `843a29c`, whose `status` says `healing` |
| `random:31110` | `history` took a lost machine's last word from after its return. | `b463960` |
| `watched_faults:1101` | The check was out of date: `work_seconds` had come to include restored work. | `7a1a22c` |

Most new scenarios found nothing. The worst fault came from plain `random` runs, where a job that always crashes met a machine that was away.

After those repairs, two campaigns broke no promise.

| Commit | Runs | Faults | Jobs | Reads checked |
|---|---|---|---|---|
| `01a0d79` | 110 | 1,009 | 602 | 228,118 |
| `3cecad6` | 90 | 784 | 464 | 174,938 |

A later one was this:

```sh
sudo build/bin/troth-chaos --parallel 14 named:2001 random:31119 random:31308 blamed_machine_has_checkpoint:4 \
    catalog_decays:4 bulky_storm:2002-2005 hermits:2002-2005 random:32001-32024
```

On a 32-core virtual machine with other work on it, this took 193 s and 41 minutes of CPU.

| Commit | Runs | Faults | Jobs | Reads checked | Runs that broke a promise |
|---|---|---|---|---|---|
| `aabdb49` | 110 | 952 | 678 | 254,575 | 0 |

One weakness remains at `aabdb49`. `lossy_card:2001` passed twice, but in 86 and 62 s, where three other seeds took 24 to 36 s. In the second run the machine that
loses 40% of its packets was up again when a new job began. The attempt included it, took 41 s to start, and then ran for under 2 s.

## Every feature at once

No record had chained jobs, segments, shared inputs or `--out`, nor one job that talks, forms groups and evicts. `medley` has them all. These ran at `9e53c13b`, with new seeds, on eight busy cores.

| Runs | Jobs | Requests | Faults | Drains | Holds | Jobs that evicted | Had groups | Gave way | Read another's file |
|---|---|---|---|---|---|---|---|---|---|
| 132 | 1,252 | 21,955 | 923 | 34 | 241 | 216 | 234 | 196 | 358 |

No run gave a wrong answer, or lost a job, a message or a file. Six failed.

| Runs | What went wrong | Outcome |
|---|---|---|
| `medley:41015` | A keeper died of SIGSEGV, just after two other machines had notice and its attempt restarted. | The cause was not found, and 42 more such faults did not repeat it. The shim now logs a backtrace. |
| `thin_link:41201` | With the coordinator choked, a new job took 41 s, and may take 30. | A known issue |
| `lanes:41201` | The seed drew one worker, which never opens a second lane. | The scenario has two. |
| `driver:41201` | Histories took 6.5 GB of a 16 GiB disk. They may now take half, but the bound was 4 GiB. | The bound stays, on a disk of 8 GiB. |
| `notice:41201`, `fitful_machine:41201` | The shim was rebuilt while they ran, so Troth rightly refused the new nodes. | Both pass undisturbed. |

At first `medley` seemed to show inputs that were never copied again. The harness took so long to compare large results that the job had ended, and dropped its inputs, before it looked.

A half-done `medium` kept its digest through `tests/cluster/giving_way/every_way.py`, run once on four busy cores. Two figures missed:
a 33rd machine was in use after 11.1 s, not 10, and `scontrol requeue` repeated at least 83 of 2.5 million tasks, where Slurm's time limit repeated none. That assertion still fails.

## The check repeated

These ran at `fcafafae`, with seeds from 77100, on 16 busy cores. Later changes to the final cut's pause, a group's partners, an interrupted `up` and served columns are not covered.

| Harness | Runs | Jobs | Requests | Faults | Runs that broke a promise |
|---|---|---|---|---|---|
| `troth-chaos`: `medley`, the named scenarios and `random` | 98 | 510 | 9,073 | 711 | 0 |
| A separate recorder, with four clients | 4 | 703 | 5,045 | 78 | 1 |

No run gave a wrong answer or lost anything, and no keeper crashed under `troth-chaos`. With seed 77101, the recorder's checker objected to the order in which jobs ran.
That was not diagnosed or repeated, so it may be the queue's fault or the checker's.

Of 242 cases that reproduce earlier findings, 221 pass, and the same 21 fail as at `9e53c13b`. Sixteen of those use commands whose rules have changed, and five predate features, three of them also missing a target.

On a fresh clone, the README's demo and C++ program gave the right answers. Its Python loop was not run, since `pip` could not reach a package index.
