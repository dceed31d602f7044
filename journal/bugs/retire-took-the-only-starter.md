# `retire` took the only machine that could start a job

**Found by** repeating `placement_retiring`, which failed about once in 100 runs. A model testing suspected bugs made it certain: only one machine has a licence, and it is retired while the job is held or the others are busy. The job then never ran.

**Cause.** Once a job's checkpoint had moved, nothing asked whether the job could start anywhere else. A new coordinator also forgets where it has failed.

**Fix.** Each unfinished job has a row in [the account](../storage/one-account.md) until it has started, with its own identity, on a machine that stays. An attempt shows that, or else a trial start.

The first version gave the absent first machine port 0, which nodes refuse. Every trial failed, also on the retiring machine, which was then let go as useless. So a failure there now counts only for a job that has never started.
It also asked for a trial of every new job, so that a busy cluster might never have let a machine retire. Jobs that come after the command now need none.

**Tests.** `StarterTest` in `tests/cluster/account`.

**Cost.** `retire` runs the `main` of each held or queued job once more, four at a time. It waits for as long as a job that has run starts nowhere else.
