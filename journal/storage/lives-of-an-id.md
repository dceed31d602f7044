# The lives of an id

An id can be used again after `troth delete`, so it does not name a job. A *life* does: `REIGN-NUMBER`, where the reign is the coordinator's term
with a random tail, and the number is the job's place in the queue. Requests, results' headers and log folders carry it.

**What is deleted is recorded.** The catalog's `deleted` holds the lives as runs of numbers, so its size follows the jobs that are still there and not all that ever were.
The coordinator passes it to every machine with its releases, and each keeps the union in `DIR/deleted`. That one record gives:

- a stopped cluster the means to pass over a deleted job's leftover result, if any folder heard of the deletion;
- a machine that was away the evidence to drop logs when it returns;
- a release its evidence: a result goes only if the catalog has that life, or has it as deleted. An empty or restored catalog frees nothing that it never heard of.

**A submission has no life yet,** so it carries a ticket: the number of deletions when the command began. The record keeps the latest 128 ids. If the id is among those
since the ticket, the request is refused. If the ticket is older than that, the answer is a new ticket, which only a command that still runs will use, and only if
[its job cannot have been taken](../bugs/submitted-twice-after-deletions.md).

| Weighed and not built | Why not |
|---|---|
| A file or record for each deleted id | Grows for ever with random ids |
| The queue's number alone | A restored catalog hands the same numbers out again, and two clusters below one `--dir` share them |
| A life chosen by the client | Cannot be kept as runs, and a second `submit` of the same job has another |
| Resetting a connection that timed out | Does nothing for a retry whose first reply was lost |

**Limits.** Inputs, and results that earlier versions wrote, name no life, so [each keeper notes it](../bugs/inputs-released-on-absence.md).
Beyond 1,024 reigns the oldest are forgotten, which only leaves their stray files in place. A folder read by itself knows only what its keeper heard.

**Costs.** `submit` takes one more round trip and one more write to the catalog, `cancel` and `wait` a read each. Every answer about an ended job waits for a read,
so a coordinator with no majority, as on two machines with one down, no longer gives out results. `troth down` and `troth result` still read them.
