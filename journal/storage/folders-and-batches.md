# Folders with one owner, and compiling in batches

**Problem.** `promise`, `task` and `budget` included each other, `node` mixed threads with everything that watches the process, the command included the keeper's
headers 16 times, and the tests had 39 folders. Several people could not work at once without meeting in one folder.

**The cycle.** Everything that `Domain` holds moved to `runtime/domain`. Five edges still pointed upward:

| Edge | What was done |
|---|---|
| The budget asked the placer for a priority | It is a method of `KindRecord` |
| The error ledger used the worker's `message_of` | That moved down |
| Windows took an offset in `Export` | A constant, which `export.hpp` asserts |
| A last handle calls the directory, and a buffer evicts copies | Declared below and defined in `promise`. Both are true upcalls, and a virtual call would cost the task path for nothing. |

**The command.** What a keeper's folder holds became `src/folder`. The command now includes only `keeper.hpp`, which `scripts/check-layers` enforces.
The formats still have the namespace `keeper`. `tests/catalog` stayed where it is, so there are eleven folders of tests.

**Batches.** Up to seven sources of one folder are compiled as one. CMake's own batches run across folders, so one new file would shift all the later ones and miss the cache.
Fifteen or so private names collided and were changed. `runtime/guest` is left out, since a program must be able to take its objects one at a time.
A cold release build had 685 steps and 66 minutes of CPU, and then had 449 steps. Its CPU was not measured again on a quiet host.

**What it cost.** A header that compiled only after its neighbours went unnoticed until lint, which compiles each source alone. GCC takes a batch's sources for headers, and its warning about their private types is off.
