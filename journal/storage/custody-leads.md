# Leads on lost data that needed no fix

Models that tested the keeper left these, from reading. Each was checked against the code, and none was run.

| Lead | Why it loses nothing |
|---|---|
| Under `run --resume`, a new coordinator counts no letters, so the result names none | It withholds the letters, but its count is the mailbox's. The caller asks until it has that many. |
| Both holders drain, and only one machine has room, so no record names its copy | Neither is let go. A file that lacks its two copies is wanted on every machine, and a later coordinator [asks them all](../bugs/moved-inputs-called-lost.md). |
| `delete` takes a job's set-aside result if its holders are away | The command names that job, and the result is of the same life. The refusal is a courtesy. |
| `--out` gives a writer no time for the bytes of emitted files | Its patience doubles at each try. |
| A folder that cannot be synced fails the command | That is the promise: nothing is called saved before it is. |
| A node that cannot be killed holds up the next attempt for ever, and a full etcd is not noticed | Both would stall, and delete nothing. |

These were mended: [a user's own `work/`](../bugs/keeper-erases-folders.md), [a damaged envelope](../bugs/resume-forgot-letters.md), [unsynced copies of checkpoints](../bugs/checkpoints-not-synced.md),
[a `forget` that excused other disks](../bugs/forget-excused-other-disks.md) and [a write-back that is cut short](../bugs/write-back-cut-short.md).
