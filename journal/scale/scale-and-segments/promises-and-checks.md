*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Each promise, and what checks it

The list was drawn from the README and `docs/` alone, and then compared with the checks. A name in the second column is one of `troth-chaos`'s
[checks or scenarios](fault-campaigns.md#the-scenarios-that-aim-at-each-promise), which judge a record of what clients saw under faults. "Only" names a CTest test whose faults, if any, are fixed.

## Values and results

| Promise | Checked by |
|---|---|
| G1: set once; every read is that value; no mixture of two runs | `G1.read`, `G1.set-once`, `G1.one-run` |
| Tiny linked values arrive right, although they travel together | `linked_storm` |
| G2: no wait on a set promise; drops and deadlocks are named | `G2.ends`, `G2.named` |
| G3: nothing is freed early, or leaked | `G3.no-leak`; payloads are checked word by word. "Soon" only in `budget_*` and the simulator. |
| G4: the fault-free bits after any crash, pause, restart or changed byte | `G4.result` in every run |
| Each listed failure names its cause | `G4.crash`, `G4.replay`, `G4.input`, `G4.no-progress`. Memory only in `budget_*`. 65,535 attempts: **unchecked**. |
| A job resumes from its checkpoint; quiet machines keep their work, and survivors their places | `G4.resumes`, `keeps-work`, `places` |
| Two losses in quick succession cost only time | `two_losses`, `with_second_copy`, `churn`. How far the second goes back: **unchecked**. |
| Three copies of a checkpoint's part from 65 machines up | `hundred` |
| A coroutine's history on disk survives restores, damage and full disks, within a quarter of the room | `long_coroutine`, `history_on_bad_disk`, `checkpoints_decay`, `driver`. That `status` then says so: **unchecked** here. |
| Hints never change a result; a reduction has the same bits on any cluster | `unplaced`, `spreading`, `bulky`. Floating-point sums only in `api_*` and the H-LU's digest. |
| Values arrive whole or do not compile; buffers, stacks and floating-point modes | `bulky`, `long_coroutine`; the types only in `api_*` |
| Machines that round differently are refused | Only `launching_blas_test` and `launching_plugins_test`. Processors that really differ: **unchecked**. |
| The budget holds, or the job fails by name | `storm_in_tight_memory`, `away_when_full`; resident memory only in `budget_*` |

## Custody

| Promise | Checked by |
|---|---|
| G5: two synced copies before `done`, of the head and of every segment | `G5.synced`, from logged `fsync`s; `holder_dies_at_sync`, `segments_synced` |
| `troth result` gives the right bytes or an error | `G5.fetch`; `silent_decay`, `segments_decay`, `segments_both_decay` |
| G7: jobs, inputs, results and segments are copied again after a loss | `G7.two-copies`, which rebuilds each file from either set of copies; `copied_again`, `segments_copied_again` |
| `--input-from` reads the right bytes past a damaged copy, and names the job if both are | `segments`, `segments_decay`, `segments_both_decay` |
| A job cannot be deleted while another reads it, and then its segments go | `source_deleted` |
| Silent decay is found at the next use or restart | `silent_decay`, `*_decays`. Within six hours: **unchecked**. |
| An old or empty disk catches up before it votes; the catalog mends itself | `old_disk_must_not_vote`, `catalog_decays`, `catalog_heals_in_job` |
| A lone machine's catalog survives damage to either file | `lone_catalog` |
| Another cluster deletes nothing; a repeated submission gives one job | `G7.own-cluster`, `G7.one-job` |
| An ended job never changes; `cancel`, `delete` and the report tell the truth | `ended.final`, `cancel`, `delete`, `history`, `report` |
| `retire` and `forget` lose nothing | `retire`, `forget`. With segments: **unchecked**. |
| Results, jobs and catalogs of earlier releases open | Only `releases_test` |
| A result larger than one disk; an input of 256 GiB; 20,000 jobs | **Unchecked** under faults. The harness's results are 90 MiB. |

## Progress

| Promise | Checked by |
|---|---|
| G6: a minority decides nothing and says why; a majority goes on, down to two | `G6.stall`, `G5.says-why`, `G6.advances`, `G6.one-by-one` |
| G8: a hung, read-only or full disk stalls no other machine | `hung_disk`, `read_only_disk`, `full_disk`, `segment_holder_half_broken` |
| A thin, lossy or fitful machine is left out, and returns when it is mended | `thin_link`, `lossy_card`, `fitful_machine`, `segment_holder_half_broken`; `G7.heals` |
| So is one that takes no new connections or large packets | `no_new_connections`, `small_packets_only`, `result_out_of_reach`, `broken_link` |
| Load and long tasks evict nobody | `no-eviction` |
| The times in [the table of faults](../../../docs/cluster/operations.md#when-something-fails) | **Unchecked**: the harness allows 150 s for each. |
| A slow `main`; a stopped node; `rekey`; a site's etcd | Only `cluster_*` and `catalog_*` |
| ssh, Slurm, preemption, standard input, bounded logs | Only `launching_*` and `cluster_*` |
| Only holders of the credentials connect; `why`, `logs`, `trace` and the dashboard are true and harmless | `access`, `watch.*` |
| Malformed bytes are refused | The fuzzers. Carried values and a node's reading of a result's head: **not fuzzed**. |
| Any of these, with network or disk faults on over 24 machines | **Unchecked** |

Speeds are [benchmarks'](../../../docs/performance.md) business, and the solver's accuracy is that of `bem_*`.
