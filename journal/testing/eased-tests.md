# Tests that were eased, and what became of them

"Open" means that the strict form is in tests/open/test_eased.py and fails, while the eased one stands guard.

## Before e7665cb

| | What was eased | Now |
|---|---|---|
| K47 | `after_promises` and `shifting` allowed 1.25 times the budget. `small_spawns` and `placed_recursion` checked no memory. | Restored: all four have the usual bound. The first two [found a bug](../bugs/free-pages-over-budget.md). |
| K48 | 2,000 peers may keep 6 MiB more. | Open. They keep 8.2 MiB, against the old bound of 4, now that 384 connections have TLS state. |
| K48 | The test that a half-received send gives its buffer back was dropped. | Replaced by `AHalfReceivedSendKeepsOneBufferThroughResetsAndGivesItBack`, beside the test of sealing. The old test destroyed the transport, which still gives nothing back: it ends only with its domain's heap. |
| K49 | The model of attach shrank from 6.8 million states to 308,041. | Replaced, since the protocol is another: three readers, and 15.4 million states. The third may drop its handle unread; while it could not, one planted fault went unnoticed. Every model now has a least number of states. Still, nothing checks that the models match the code, and they assume sequential consistency. |
| K50 | A failed job exits by the system call, past ThreadSanitizer's check for leaked threads. | [Restored](../bugs/failed-job-unchecked.md). |
| K51 | Fault scenarios allowed 150 s for anything. | Beside a half-broken machine, a running job now has 45 s and a new one 30 s. Open for `thin_link:1`, where a new job took 53 s. Other waits keep 150 s. |
| K51 | Scenarios wait for the catalog to heal before the next fault. | Kept. Without it two disks are wiped together, which is `test_the_catalog_outlives_two_of_three_wiped_disks` in tests/open. Two new scenarios check that the signal they wait for is true, and [it was not](../bugs/whole-before-removal.md). |
| K52 | A catalog test repeats its setup up to ten times. | Replaced. The setup needs a write to be the logs' last, and under load a late copy of an earlier write follows it in a quarter of starts. Such a start must now survive damage before it is made anew. No assertion is retried. |
| K52 | An eviction check was waived on plain verbs. | Restored. On plain verbs no copy had arrived while memory was squeezed, so there the squeezes and the readers' gate last longer. |
| K52 | Three planted faults went unnoticed until their tests were retuned. | Nothing to restore: each change kept the old runs and added more. Each fault's patch names its trap. |
| K53 | The bounds of `MemoryIsReusedAsSizesShift` rose from 1.45 and 1.7. | Open. They hold only with no stashes of medium blocks (1.373 and 1.650), which [costs](../memory/heap.md) five times the time under contention. A depth of 1 gives 1.414 and 1.700, and today's 1.499 and 1.767. |
| K53 | 32 catalog writers fail on etcd 3.4.16 on a starved host. | The test still has 32 writers, and CI runs it on 3.4.23. It was not tried again on 3.4.16. |

## Since e7665cb

| Test | What was eased | Now |
|---|---|---|
| tests/rma/large_cluster_test.cpp | Any arrival renewed the 30 s for which it waits for one peer. | Restored: 30 s of real time for each peer, where a round takes 2 s. The sanitized runs have the same 30 s, counted while both processes run, which on an idle machine is real time. Under ThreadSanitizer a round takes 18 s, and the longest wait was 8.5 s. |
| tests/sim/check-plants | 32,000 seeds, and a seed that failed without a fault was only printed. | Restored to 2,000, and such a seed fails the check. The four faults that seeds find most rarely have named traps; one trap is new, and one has twice the seeds. |
| tests/cluster/test_queue.py | It lost deleting by name on a full cluster. | Restored, beside `--all`. |
| `ATaskIsRecordedForADroppedCutAfterTheNextIsArmed` | It wanted over 300 restores from 300 seeds, and came to ask for 400 from 500. | Restored, with [its margin](../bugs/slow-simulated-agent.md). |
| `lists` in tests/budget | Its values went from 200 to 300 bytes when holding back the smallest was undone. | Both forms now pass. The 300-byte form still fails at e7665cb. |
| The open test of the dashboard's token | It demanded that an impostor is never sent the token. Its replacement demands that the token serves no other account. | Restored for the page, which [needed a fix](../bugs/dashboard-port-taken.md). Restored for a scraper by [TLS](../security/dashboard-tls.md). |
| The test of a spin lock | When it left tests/open it lost its limit of 15 s, and its consumers' nap went from 20 to 5 ms. | Both are restored. |
| tests/bem/solver_test.py | Residuals under 1e-14 count as 1e-14 when two are compared. | Kept. Only the tolerance of 1e-9 gets there, where the solver says 1e-15 and the reference, whose own rounding is larger, 3e-15. |

These were judged by a model that had written none of them.

| Test | What changed | Verdict |
|---|---|---|
| `AHistoryMayBeLargerThanTheBudget` | It failed its bound on the mean of restored tasks, and went from 8 seeds to 64. | As strict. The bound, the faults and the first 8 seeds stay, and every run's answer is checked. [Three sets of 8 seeds in 20](coordinator-under-seeds.md#a-million-seeds) fall short by chance, and by the same figures one set of 64 in 200 would. |
| `end_with` in test_past_folders.py | It resumes only a held job. | As strict. It failed when a job that nobody had held ended before `resume`. No assertion changed. |
| `test_nor_is_it_to_a_machine_that_sees_no_marks` | It was removed. It demanded that a user's file does not fail `wait` when the writer sees no attributes and no past was lost. | **Eased.** The test was right, and its case now exits with 1. Its successor demands the opposite in a case that the writer cannot tell from it, where silence was a wrong answer. That is the safe choice, but a guard now fails a sound job. It is a known issue, and its test is now in tests/open. |
| `troth-sim random --seed 78000644` | It ran out of memory. Now a run with squeezes charges nothing for a lingering process. | The model was wrong: it charged the old ballast beside the new, and lacks the keeper's retry without lingerers. But **the change is wider than the fault,** since it drops the process's own memory too. No seed now has that memory and a squeeze together. Answers are checked as before. It was then narrowed to the keeper's own rule, which drops a process that has over half of the budget. That seed passes, and so does 3010154. |
| The monitor of `troth-sim-keeper` | Within one transaction, it takes a list of one machine before the letters. | As strict. A transaction is atomic, and a cluster of one is promised one copy. A list of two or more is still taken after the letters. Its other changes only log, or follow the real keeper. |
| tests/cluster/stored_job_test.cpp | Its store now has the leader's record. | As strict. No assertion changed. |

The other changes to existing tests add checks, move them, or follow a fix that changed the right answer.

## Before 180993d5

| What was eased | Now |
|---|---|
| `lives_namesakes` waits until a job's program is released. | Kept, beside a new test that stops the cluster as soon as the job is done, with its program released or not. |
| `test_releases` rewrites an archived folder's log, times and inodes. | The folders of 180993d5 start as they were left, but for their keys, which the repository does not keep. Earlier ones still get the rewrite, which makes an unpacked archive what that release would have left in place. One of 0.1.0 is also started as a copy. |
| Chaos's `driver` went from a disk of 16 GiB to 8, with its bound of 4. | `roomy_driver` has 16 GiB again, but a bound of 8. Its coroutine awaits 12 GiB, which a replay needs, and two copies on three machines are 8 GiB each. No disk that has the room can stay under 4, and G4 promises half of the disk. |
| Chaos's `lanes` always has two workers. | `one_lane` has the same faults with one. |
| `keepers_stalled_up` has its own network. | Two tests put another cluster on the only peer's port on purpose, for a keeper that runs and for one that starts. |
| `eviction_MemoryDisk` waits for checkpoints on tmpfs to go. | A new test samples the node's resident size and those files together while the heap grows into their room. Their sum stays within the machine's memory. |
| Many tests wait for a state before their fault. | Chaos's `early_faults` strikes within 0.4 s of a job's acceptance and of its end. |
| Polls take a missing key in `status` for "not yet". | Every answer to the harness's `status()` must now have its four main keys, and a coordinator or a problem. Two polls of clusters that are still starting ask by themselves, unchecked. |
| The error that names a cycle is tested with values of 1 KiB. | Also with 1 MiB, in a run that has no disk. |
| Eight memory tests left tests/open with eviction. | `a_loop_that_shuts_out_its_readers_fits_without_a_disk` stands for those that fail with no disk. |
| A simulated trap has 1,000 seeds, and the test of resends damages 3%. | Nothing to restore: each has more faults and the same assertions. |
| A skipped test, or an open test that passes, left CI green. | Both fail it. CI does not run the open tests that are marked `slow` or `uncertain`. |
| The simulator no longer detects stuck tasks, since the keeper does that from threads' states. It is told. | Not restored. Its tests check only the recovery, and tests/cluster/stuck the detection. |
