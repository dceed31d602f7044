# Promises that became weaker before 180993d5

A model that had written none of the code compared the manuals of three releases. It found 51 promises that had become weaker, and 32 contradictions.
We weighed each by reading. The numbers are those of its lists.

## Restored

| | The promise | By |
|---|---|---|
| 9 | No task runs twice at once with no fault | [Stopping stuck tasks](../bugs/rehearsal-spoils-a-file.md) |
| 23 | `retire` waits for a job that cannot run elsewhere | [Trial starts](../bugs/retire-took-the-only-starter.md) |
| 33 | Every load is checked for resonance | [A check of the operator](../bugs/solver-hidden-resonance.md) |
| 34 | Nothing leaves a job unaudited | [Audits before an emit](../bugs/emitted-before-audit.md) |

## Open, wholly or in part

Each is among the [known issues](../../docs/known-issues.md).

| | Restored | Open |
|---|---|---|
| 1, 2 | `--resume` [compares the files and libraries](../interfaces/files-on-resume.md) that a job used | Files that it cannot see; an earlier version's checkpoints |
| 3 | Variables may take 1.5 MiB | A program takes its default for a keeper's variable |
| 5 | | A library with no build id must stay on disk |
| 7 | A task that blocks for its worker's coroutine is named or restarted | One that polls for it |
| 10, 43 | | A replay that differs in the time or in unwritten bytes goes back to the root |
| 11 | | A starved keeper is given up |
| 13 | Checkpoints reach a second failure domain | A group on one machine has two copies at any size |
| 27 | | A second run does not replace an output that an argument names |
| 29 | | A home may send over 16 copies of a value |
| 35 | `why` and the counts cover groups | `history` and `attempts` are the trunk's |
| 39 | Clusters of 0.2.0 are told apart | Unless they have `--ports` |
| 40, 49 | One full disk, and a function's first tasks | The budget's other limits |
| 48, 50 | | Errors past 4,096; 30 s of counters |

## Cannot be kept

| | Why |
|---|---|
| 4, 8 | `--keeper-env` and `any_worker` are asked for in order to allow a difference. Work that is dropped cannot also run far enough to crash. |
| 6 | A task may run twice, and anywhere. A stream can be read once, and in one place. |
| 15, 18, 36, 38 | Restored disks [are those of a history](../storage/catalog-limits.md) in which the later writes never happened. A copy has every byte of its original. |
| 16 | Software cannot see a shared controller or array. |
| 37 | [A cut log is now found](../bugs/lost-log-entries-passed-for-a-crash.md). A last write that is wholly missing looks like one that was never made. |
| 41 | A fault that passes later than any fixed time looks, until then, like one that never does. |
| 44 | It would take a record of every job that was ever deleted. |
| 32 | Any check that is cheaper than a dense solve rests on random probes. |

## The old promise gave wrong answers or lost data

A refusal took its place in 19, 31, 42, 46, 47 and 51. In 24, new keys went to whoever answered.

## Other behaviour, which no guarantee rests on

We left 12, 14, 17, 20, 21, 22, 25, 26, 28, 30 and 45. They are segments, priorities, drains, placement, the pace of checks, a scraper's token, read-only mounts, and copies in `TMPDIR` that have been delivered.
Programs now rely on them as released.

## The contradictions

| | Now |
|---|---|
| 13, 14, 17, 18, 25 | The stronger promise holds: on starving, failure domains, audits, messages under `--resume`, and `retire`. |
| 2, 4, 5, 6, 23 | The shortfall is a known issue. |
| 9, 11, 20, 22, 24, 29, 31, 32 | The pages agree. |
| 1, 3, 10, 12, 15, 16, 19, 21, 30 | The guarantee states its condition. One machine has one disk, a deadline ends a cut, and tmpfs does not outlast the power. The rest are choices, with no such proof. |
| 7, 8 | They are the brief's aims for the protocol and the scale, which [the manual](../../docs/performance.md) reports as missed. |
| 26, 28 | Reworded. |
| 27 | The manual says that a file under `troth run` lies on one disk. A comment in job.hpp still says "any size". |
