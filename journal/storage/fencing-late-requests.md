# Fencing late requests

## Commands

`hold`, `resume`, `retire` and `forget` take two trips. The first gets a permit, which is the coordinator's next stamp. The second takes effect only if that permit is of this term,
and later than the last one used for that job or machine. A request that arrives late has no permit or an old one. It is answered with a new one, which nobody is there to use.

A counter in the job's record was the other way. It costs a catalog write for a command that changes nothing, and does not cover machines. Permits need no record, since a new term voids them all.

## `--out`

No check by the writer is enough alone, since it may be paused between the check and the rename. So the file system does the fencing: each try has a folder of drafts, and once that is removed it has nothing to rename.
A try makes its folder before it gets its lease, so whoever comes later sees that folder.

The lease covers what removal cannot: a folder that no other machine sees, and a request that arrives after the removal.

The catalog lists the machines with an unanswered try, so a new coordinator knows what to remove. A job's end waits until each has removed the drafts, or until the leases have lapsed and any machine has tried to.

## The fences in 0.4.0

| Request | Why a late one does nothing |
|---|---|
| `submit` | Its ticket says how many jobs had been deleted. |
| `cancel`, `delete`, `send` | It names the job's life. |
| `hold`, `resume`, `retire`, `forget` | It needs a *permit*, which the coordinator has given since the last such request about that job or machine. |
| Keeping or releasing a file | Its stamp orders it among the others. |
| Writing to `--out` | The writer needs a lease before each rename. The next try, or the job's end, also removes its drafts. |
