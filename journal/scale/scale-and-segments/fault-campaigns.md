# Additions to [fault-campaigns.md](../../testing/fault-campaigns.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

that it received, none of 12 does: that fault is left to the [simulator](../../../docs/internals/testing.md#the-simulator).

After those repairs, two campaigns broke no promise.

## The campaign at `aabdb49`

```sh
sudo build/bin/troth-chaos --parallel 14 named:2001 random:31119 random:31308 blamed_machine_has_checkpoint:4 \
    catalog_decays:4 bulky_storm:2002-2005 hermits:2002-2005 random:32001-32024
```

On a 32-core virtual machine with other work on it, this took 193 s and 41 minutes of CPU.

| Commit | Runs | Faults | Jobs | Reads checked | Runs that broke a promise |
|---|---|---|---|---|---|
| `aabdb49` | 110 | 952 | 678 | 254,575 | 0 |

## With results in segments

The harness gained jobs that write and read results of 90 MiB and walk lists of tiny values, and twelve scenarios, chosen from [the list of promises](promises-and-checks.md).
All ran on a 32-core virtual machine with other work on it. No run gave a wrong read or result, or lost a job.

| Commit | Seeds from | Runs | Faults | Reads checked | Runs that failed |
|---|---|---|---|---|---|
| `975c626` to `88b45a0`, with repeats after each repair | 41000 | 234 | 1,202 | 407,894 | 14 |
| `88b45a0`: `named` and 24 `random` | 42000 | 110 | 780 | 289,963 | 0 |
| From there to `3a22ca7`, half of them `segment_holder_half_broken` | 42001 | 51 | 184 | 108,102 | 1 |
| `3a22ca7`: `named`, 24 `random`, `hundred`, `many` and 18 with segments | 43000 | 130 | 771 | 315,492 | 0 |
| `10571ec`: `named`, 24 `random` and `hundred` | 44000 | 111 | 842 | 248,432 | 0 |

| Runs | What went wrong | Mended in |
|---|---|---|
| `random:41000`, `41004`, `41006`, `41008` | Jobs failed because the harness's own clock shim read a variable that differed by machine. It now reads a file. | `97d33b0` |
| `segments_synced:41000`, `segments:41000`, `bulky:41000`, `segment_holder_half_broken:41003`, `41005` | After a restore, a job with pieces aborted as it wrote them. | `c1984a3` |
| `no_new_connections:41000` | Nobody could fetch the result, and only the fetchers were examined. | Before `a464009` |
| `segment_holder_half_broken:41002`, which passed in 95 s | The watch on a coordinator that dropped large packets began anew at each broken link. | The same |
| `segment_holder_half_broken:41009`, `41012` | A reader with no large packets, and a thin coordinator once deposed, stayed in use. | `85490f1` |
| `segment_holder_half_broken:41019` | A link that turned thin under a running job was never examined. | `88b45a0` |
| `segment_holder_half_broken:42011` | A holder that was down was still asked first for every range. | `3a22ca7` |
| `segments_copied_again:41003` | The scenario's result was too small to have segments. | `a464009` |

Two weaknesses remain.

- A link that turns lossy under a running job is examined only if something breaks. `segment_holder_half_broken:43013` passed, but in 131 s and with that machine still in use.
  The coordinator's look at each link could act on lost packets as it does on thinness. That was left until it can be tried on real machines, where it might evict sound ones.
- When a result's copies are confirmed again, as after an election, its head leaves the cache. A job that reads it then loses an attempt or two to a false `damaged or deleted`.

## The scenarios that aim at each promise

Safety is judged strictly. Anything that must happen at last gets 150 s. `run.complete` fails when the run itself broke off.

| Name | Promise | Aimed at by |
|---|---|---|
| `G1.read` | Every read returns the value that was set, also in attempts that are rolled back. | Every graph job |
| `G1.one-run` | A task that reads the clock never yields a mixture of two runs. | `clock_reader`, `hermits` |
| `G1.set-once`, `G2.named` | A second set, a dropped promise and a deadlock are errors that name the promise. | `named_errors` |
| `G2.ends`, `G3.no-leak` | Every job ends once the faults have, and leaks no promise. | Every run |
| `G4.result` | The result is the fault-free one, and no job fails without a listed cause. The jobs include helpers that await, shared buffers, updates in place and files in pieces. | Every run; `bulky`, `bulky_storm`, `garbled`, `*_decay*` |
| `G4.resumes`, `keeps-work`, `places` | A job resumes from its checkpoint. Quiet machines keep their later work, and survivors their places. | `resumes`, `hermits_keep_work`, `places` |
| `G4.crash`, `G4.replay`, `G4.input`, `G4.no-progress` | Each listed failure names its cause. | `named_errors`, `replay_differs`, `input_lost`, `no_progress` |
| `G5.synced`, `G5.fetch` | Two logged `fsync`s on two machines precede `done`. `troth result` gives the right bytes or an error. | Every job |
| `G5.says-why`, `G6.stall` | With no majority nothing is accepted or finished, and `status` says why. An old or empty disk makes no majority. | `minority`, `no_majority`, `old_disk_must_not_vote` |
| `G6.advances`, `G6.one-by-one`, `forget`, `retire` | A majority goes on, down to two machines, and machines can be removed. | `broken_link`, `down_to_two`, `forget`, `retire` |
| `G7.kept`, `G7.two-copies`, `G7.heals` | No job or result is lost, copies are made again, and machines catch up by themselves. | The end of every run |
| `G7.one-job`, `G7.own-cluster` | A repeated submission gives one job. Another cluster deletes nothing. | `retried_submission`, `second_cluster` |
| `G8.advances`, `full-disk` | A running job and a new one end while one machine stays half broken. No job fails because a machine is away when memory is over half full. | `hung_disk`, `lossy_card`, `full_disk`, `away_when_full` and others |
| `no-eviction` | Oversubscription, saturated links and long tasks evict nobody. | `oversubscribed`, `saturated_links`, `long_task` |
| `driver`, `no-pile`, `cleans-up` | A long coroutine keeps flat memory and bounded disk. Checkpoints do not pile up, and end with the job. | `driver`, `hermits`, every run |
| `ended.final`, `cancel`, `delete`, `wait.exit`, `history`, `report` | What commands say of a job is true, and does not change once it has ended. | Every answer; `reused_id` |
| `watch.*`, `access` | `why`, `logs`, `trace` and the dashboard tell the truth, disturb nothing, and need the credentials. | `watched`, `watched_faults` |
| `starts`, `keeper.stays`, `nodes.stay` | A cluster forms, no keeper exits by itself, and no node crashes unless its task does. | Every run |

## The longest runs of the fuzzers

| Target | Input | What must hold, besides no crash | Longest run, with no fault found |
|---|---|---|---|
| `frames` | A peer's frames and chains, in pieces of any size | No word is changed against its rules, no address is written, no buffer is lost, and nothing completes twice | 6.9 million inputs |
| `value` | A value as messages and checkpoints hold it | It is refused, or survives another trip | 4.6 million |
| `checkpoint` | Manifests and data files | Damage never changes what is read | 2.6 million |
| `result` | The head of a stored result | It is refused, or its files are inside the output folder | 0.45 million |
| `mesh` | Gmsh, ESRI and XYZ meshes, and right-hand sides | It is refused, or gives a sound mesh | 0.9 million |
| `etcd_log` | etcd's write-ahead log | The copy that revives it is no older | 0.25 million |

Before those runs, `frames` found that a failure with a payload lost its buffer, and `result` that a file with no name took the folder's. Both inputs are now refused, and in the corpus.

With the decoder's bounds check or the records' checksum taken out, those short runs fail within a second.
