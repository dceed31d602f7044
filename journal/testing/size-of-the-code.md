# The size of the code

**Question.** `src` and `include`, simulators aside, were to be no longer in 0.4.0 than at 6777516b. Moving code, joining lines and stripping comments would not count.

**The target is missed by 8,781 lines, or 8%:** 116,116 at 54ff6882, against 107,335. The features that were ordered took about 9,000 lines, seams and fixes 2,000, and the deletions gave back 2,400.
A search for dead code found 55 more. What is left to delete has a price, and the last table names it.

## By folder

Every line of every file counts, as in `git grep -c '' COMMIT -- src include`. The last column is a reading of the commits, not a count.

| Folder | 6777516b | 54ff6882 | Change | Mostly |
|---|---:|---:|---:|---|
| `include` | 4,391 | 5,041 | +650 | The driver, and the C and Fortran interfaces |
| `keeper` | 25,145 | 27,743 | +2,598 | Seams, young cuts, lingering, quick give-ups. Its folders were redrawn, so they count as one. |
| `control` | 3,916 | 4,758 | +842 | Records split by subject, and reports of where time went |
| `launch` | 964 | 1,202 | +238 | Messages of lingering, and counts for reports |
| `folder` | 4,909 | 5,133 | +224 | Young cuts and timelines |
| `catalog` | 7,779 | 7,922 | +143 | Fixes |
| `cli` | 12,011 | 12,011 | 0 | It lost its share of the file watcher, and gained as much |
| `runtime/driver` | 0 | 1,281 | +1,281 | The driver |
| `runtime/foreign` | 0 | 475 | +475 | C and Fortran |
| `runtime/task` and `place` | 6,364 | 7,753 | +1,389 | Placing and stealing with no hints, and lingering. `place` was cut from `task`. |
| `runtime/promise` | 5,453 | 6,207 | +754 | Hot values, and fetching ahead |
| `runtime/node` | 3,302 | 3,964 | +662 | The driver, and lingering |
| `runtime/job` | 3,526 | 3,929 | +403 | Lingering, and groups after a restore |
| `runtime/domain` | 7,835 | 8,090 | +255 | A little of each |
| `runtime/guest` | 4,910 | 3,352 | −1,558 | The file watcher went |
| The other ten | 16,830 | 17,255 | +425 | |
| **All** | 107,335 | 116,116 | +8,781 | |
| `sim` and `sim_keeper`, not counted | 4,838 | 8,866 | +4,028 | [The coordinator under seeds](coordinator-under-seeds.md) |

## By feature

Each commit's net lines go to the feature that its subject names. The sorting is model-labelled, and a commit that served two features counts for one.

| Feature | Lines |
|---|---:|
| [The driver](../interfaces/driver.md) | +2,720 |
| [Programs with no hints](../placement/stealing-by-finish-time.md), and [quick networks](../promises/quick-network.md) | +1,229 |
| [Lingering](../recovery/lingering.md) | +1,168 |
| [C, Fortran and the checking mode](../interfaces/c-and-fortran.md) | +1,123 |
| [Young cuts](../recovery/young-cuts.md), and quicker repairs and restores | +1,085 |
| Fixes of wrong answers and losses, and one protocol number | +949 |
| Seams: `place`, the current attempt, requests, records, fault points, and the coordinator's doors | +837 |
| [Reports of why a job is slow](../reports/why-a-job-is-slow.md) | +746 |
| [Hot values](../promises/hot-values.md) | +470 |
| [Quick give-ups](../recovery/quick-give-up.md) | +435 |
| A thousand machines | +178 |
| About 90 small commits | +233 |
| The first four deletions below | −2,392 |

## What was deleted

| What | Net lines |
|---|---:|
| [The file watcher](../interfaces/continuing.md) | −2,074 |
| [The decoy's byte and its replaced calls](../interfaces/stand-in-of-its-own-kind.md) | −151 |
| Judging results in stopped folders, which now refuse a doubtful name | −118 |
| An unused header and field | −49 |
| Unused functions and includes | −55 |
| [The moves to a quicker machine](../../experiments/move-to-quicker.patch), and [the spacing of polls](../placement/idle-beside-queued-work.md) | A few dozen |
| [Code for old programs and keepers](../storage/one-protocol.md) | +46: 278 went, and converting old records and holding old jobs took 324 |
| The solver's remark reader, which is in `apps` and does not count | −1,296 |

## The search for dead code

The guess was that so many trials had left some hundreds of dead lines. It was wrong.

| Method | Found |
|---|---|
| libclang's index of all 154 translation units: declarations with no reference, and fields that are only written | Nine functions, and no field or constant. Most other hits were read through structured bindings, called by the loader, or used by tests. |
| Fields of messages, and JSON keys that are named once | None without a reader |
| `TROTH_` variables, `#if 0` and constant conditions | No switch of a trial |
| Includes whose names a source does not use | 32. The script also named six that were needed, as for an incomplete type or a using-declaration. The build or a reading caught those. |
| Runs of six alike lines that are new since 6777516b | 24, alike only in shape. Most are lists of constants or fields. |

Two suspects stay. `join_lender` and `join_relay` share three lines, and a helper would be longer. Only their key now comes from one function.
`Job::pending_` is a cut between attempts, and `CurrentAttempt` starts from a copy that it then advances. Sharing one would save a line, and let the job see it change.

## What else could go

| What | Lines | Price |
|---|---:|---|
| Seven copiers as one loop over [the account](../storage/one-account.md) | About 800 of 2,545 | No feature. It rewrites the code that keeps every second copy, so it needs a long run of seeds after it. |
| A site's own etcd | Over 550 | Sites lose that choice. |
| Reading results from stopped folders | Most of 530 | A cluster must start before anything is read from it. |
| Seats, and the probe of lateness | About 500 | The main job takes [1.42 times as long](../main-job/bisecting-the-main-job.md#each-mechanism-by-itself). |
| The budget's forecasts, and its search for a lock's waiters | About 400 | [Each still serves](../memory/eviction-speed.md) jobs that eviction cannot help. |
| [Salvage](../recovery/salvage.md) | About 300 | Jobs with no groups lose their survivors' finished tasks. |
| `now_due` | About 250 | The main job takes 2 to 10% longer on 32 machines, with twice the packets. |
| The lanes | Over 210 | Deleting just their rule for long paths cost [an eighth more packets](../placement/late-fetches-and-queues.md#packets), and was undone. |
| `detached_readers` | 79 | A detached process that reads the standard input goes unseen. |
| `annex_notes` | 61 | An old release [deletes a result's segments](../storage/one-protocol.md#what-stays-against-the-first-plan) after a rollback. |

None is small, safe and shown to gain nothing, so none went. All of them together come to about 3,700 lines, under half of the excess. To reach the old size, new features would have to go too.
