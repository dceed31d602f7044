# The real coordinator under seeds

## The problem

At 6777516b the coordinator had 12,000 lines, and about 130 of the 607 entries in [bugs](../bugs) were about catalogs, restored clusters and groups.
No test built a `Coordinator` without real processes. Each such test takes seconds, aims at one order of events that somebody has thought of, and cannot be replayed.

## Options

The losing ones were weighed by reading, and none was built.

| Question | Chosen | Not chosen |
|---|---|---|
| How much is real | The coordinator, its `Ledger` and its rules, from the product's own libraries | The whole keeper. Its links block threads, its folder uses the file system, its nodes fork and its catalog runs etcd: about 10,000 lines to change. |
| The clock, threads, calls and randomness | Three object files, for which the linker finds others | A global with virtual functions, which puts a test's branch into the product. Or the C library's calls, which `std::future` goes round. |
| The rest of the keeper | `Host`, `TreeRoot` and `catalog::Access` | The real `Tree` over modelled connections. It would cover relays, but needs a `Machine`, and JSON for each heartbeat. |
| Threads | Fibers of its own | The runtime's `Timeline`, which would link the whole runtime, and cannot kill one process |
| When to check | At each event that could break a rule: a write, a deletion, a start, an answer | After every event, for the same finds at more cost |

The hard part was to tell a fault's loss from a coordinator's. A disk may be wiped just after it has confirmed a copy, so "two copies exist" is false in sound runs.
The monitor counts a destroyed copy until 15 s after its repair, and faults spare a file that is still short of one. Whatever a keeper or the operator does must then leave two.

## What it costs

On a loaded host, with the product's `-O1`, a seed takes about 35 ms of a core, for 40 simulated seconds and 5,000 events. So a million seeds need ten hours of a core.
One seed with 100 machines took 0.2 s. One with 2,000 took 73 s and 500 MB, and has not been profiled.

## What it found

At first about 65,000 different seeds were run, on builds that changed as bugs were mended. The last 26,000 gave four failures, all explained below.

| Bug | How often |
|---|---|
| [Two attempts at once, after an election](../bugs/two-attempts-at-once.md) | 66 seeds of 2,000 |
| The same, behind a slow link | 1 of 4,000 |
| [A copy on a machine that was let go](../bugs/copy-on-a-machine-that-was-let-go.md) | 2 of 4,000 |
| [A revived job could store nothing](../bugs/revived-job-could-keep-nothing.md) | 1 of 6,000 |
| [A deposed coordinator crashed](../bugs/coordinator-read-a-share-that-had-gone.md) | 2 of 40,000 |
| [A set-aside file was not repaired](../bugs/last-file-of-a-machine-not-missed.md) | 1 of 40,000 |
| [One disk, beside a retirement that was given up](../bugs/one-disk-beside-an-abandoned-retirement.md) | 1 of 26,000 |

None of these has been repeated with real processes.

Other failures were the monitor's own wrong guesses, and each was corrected after its trace had been read:

- It demanded two machines where the coordinator knew of only one that would stay. A newcomer had not yet reported, or a `retire` that had been given up still had its lease.
- It demanded them of a cluster that had come down to one machine.
- It kept a promise for a file after both the catalog and the file's disks had gone back.
- It destroyed the disks of machines that had all had notice, which are to be kept.
- It did not record the files of a job that had been deleted and then brought back.

## Ten fixes undone

The ten were chosen before any was tried. [The patch](../../experiments/undone-coordinator-fixes.patch) takes out the heart of each, since the old code no longer applies. Nine fail within the 2,000 seeds of CI.

| Fix | First seed | What broke |
|---|---|---|
| [given-before-recorded](../bugs/given-before-recorded.md) | 1 | A result had no provisional mark |
| [letter-after-the-end](../bugs/letter-after-the-end.md) | 21 | A client had the end before all files |
| [checkpoint-machines-forgotten](../bugs/checkpoint-machines-forgotten.md) | 134 | A start from the root, beside a whole checkpoint |
| [released-on-absence](../bugs/released-on-absence.md) | 235 | A result was released |
| [forget-counted-missing-copy](../bugs/forget-counted-missing-copy.md) | 244 | A job lost a message. The check of `forget` itself was too lenient, and now fails at 1,774. |
| [cut-off-answers](../bugs/cut-off-answers.md) | 273 | A deleted job was spoken of |
| [drain-without-evidence](../bugs/drain-without-evidence.md) | 873 | A drain left one copy |
| [late-hold-or-resume](../bugs/late-hold-or-resume.md) | 1,569 | A held job ran |
| [late-requests](../bugs/late-requests.md) | 1,882 | A cancel hit the next job of its id |
| [result-of-another-message](../bugs/result-of-another-message.md) | None of 6,000 | It needs other bytes under a message's name, between a restore and the finding of the old result. Modelled users probably send them too late. |

Any change to the coordinator or the model shifts which seeds fail.

## A second reading of the checks

Three were looser than the guarantees: copies on machines that had been let go still counted, a record could name one holder, and one provisional holder excused a file's promise.
With all three tightened, seeds 1 to 12,000 pass, so they had hidden no breach. It is undecided whether two newcomers that join just after every machine was freed are safe.

## A million seeds

Seeds 1,000,001 to 2,000,000 ran once each, in 70 minutes, 16 at a time on a busy host. The build changed as bugs were mended, so no one commit has had all.
A profile was flat, with most of the time in JSON and strings. Preloading tcmalloc saved about 7%, and nothing else was changed.

| Build | Seeds | Failed |
|---|---|---|
| 4f780a33 | 357,250 | 20 |
| A draft of 5e06f862, with the first fixes | 292,000 | 6 |
| A draft of b44b361d, with [one list of files](../storage/one-account.md#one-list-of-a-jobs-files) | 106,250 | 6 |
| A draft of 2e2eea31, with all fixes | 37,500 | 2 |
| 2e2eea31 | 207,000 | 4 |

The 38 were sorted by reading their traces, so the kinds are model-labelled. A fix shifts the seeds, so a seed that passes afterwards proves little.

| Mended | Seeds |
|---|---|
| [A late request from a lost past](../bugs/release-from-a-lost-past.md) | 8 |
| [A marked copy of a confirmed file](../bugs/marked-copy-of-a-confirmed-file.md) | 5 |
| [A holder that the catalog does not name](../bugs/unnamed-holder-not-awaited.md) | 3 |
| [A deposed keeper followed its predecessor](../bugs/deposed-keeper-followed-its-predecessor.md) | 2 |
| [A forgotten machine was recorded late](../bugs/forgotten-machine-recorded-late.md) | 2 |
| [Letters beside an unconfirmed result](../bugs/letters-beside-an-unconfirmed-result.md) | 2 |
| [Segments without a head](../bugs/segments-without-a-head.md) | 1 |
| [A marked copy was let go](../bugs/marked-copy-let-go.md) | 4 |
| [Leaving holders were left out of the record](../bugs/leaving-holders-left-out-of-the-record.md) | 1 |

The last two of those were mended after the million. Seeds 5,000,001 to 5,010,000 then passed.

| Still failing | Seeds | One of them |
|---|---|---|
| A newcomer joins just after a machine has been freed. The model counts it as staying when it notices, and so destroys disks that were to be kept, or demands a second copy. The monitor was not eased. | 8 | 1,819,776 at 2e2eea31 |
| After a restore, a message is only on an absent machine that the catalog has never had, and the job fails. Nothing tells the coordinator to wait, so this is a condition. | 1 | 1,678,093 at 2e2eea31 |
| A machine is let go just as a copy lands on it, which nothing counts yet. | 1 | |

The eight were replayed with a log of each decision to free a machine. In every one, the coordinator that decided did not yet have the newcomer in its roster.
In six, every machine had notice, so the disks were to be kept. In two, one machine stayed, and had the file.
In seed 1,798,804 the newcomer had been elected 70 ms before, unknown to the old coordinator. A keeper says the same whether it halts or has been drained, so an operator could make the model's mistake.

The runtime's simulator ran new seeds too, at 4f780a33.

| Command | Seeds | Failed |
|---|---|---|
| `groups --seed 3000001` | 20,000 | 2, both mended: [a freed value](../bugs/value-freed-under-the-scan.md), and [a misread name](../bugs/block-name-misread-once.md). 5,000 more pass at 2e2eea31. |
| `mail --seed 3000001` | 20,000 | 0 |
| `random --seed 3000001` | 15,000 | 1. Seed 3010154 fails for want of 7.2 GB, with a budget of 4. This is not explained. |
| `random --attrition --seed 3100001` | 5,000 | 0 |

`Checkpoint.AHistoryMayBeLargerThanTheBudget` had failed on unrelated changes. It wants a mean of over 50 restored tasks, and a run has 64, give or take 44. Of 20 sets of 8 seeds, 3 fell short, and none broke a guarantee. It now takes 64 seeds, with the same bound.
