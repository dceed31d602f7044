# Stopped folders say only what they can know

**The problem.** `troth result` reads keepers' folders when no cluster runs. It tried to work out what the catalog would have said, and each way of doing so had a case that it got wrong.

| It judged | By | Wrong when |
|---|---|---|
| Whether 0.2.0 had deleted a result | The number of copies, and the newest catalog in the folders | The one folder was away for the deletion. It has the same bytes in both histories, and gave a deleted job's result. |
| The same, after an upgrade | Whether any folder had a list of standing results | That folder was another cluster's |
| Whether a set-aside result was still its job's | Comparing it with every letter in the folders | An earlier release's result does not say that it read another job's, which may have ended otherwise since (read, not run) |
| Whether a job was deleted | Any folder's note | A restore had undone the deletion, or a `cancel` had noted the same bytes. The message said "was deleted", and no name read the file. A user might then wipe the folders. |

| Option | |
|---|---|
| Mend each judgement | The first cannot be mended, and the third had been three times |
| Give nothing without a cluster | The folders may be all that is left |
| **Refuse the doubtful name, and always honour the hash** | Chosen. `ID@HASH` names bytes and not a job, so no news can make it wrong. Every refusal prints it. |

A note of a deletion is now reported as a note. The emitted files that a result names are read with it, whatever the notes say.
The reader of stopped catalogs went, and so did the folders' list of results that were made again.

**A wrong step.** The comparison with the letters was deleted too at first. But for a result that says it has no sources it is evidence and no guess, and a script that reads `ID@LIFE` after a restore then failed.
So it is back. A result now always says whether it has sources, and one that does not say needs its hash.

**Cost.** One more command, with the printed name, for a result of 0.2.0 or earlier whose cluster has not run since, and for an earlier release's set-aside result whose job is unfinished again.
So there is for a client with no receipt, if a result was made again while a holder was away. A deleted result can be read by its hash for as long as a copy is on a disk, as it could with `cat`.

**Tests.** tests/cluster/account/test_stopped_pasts.py, `test_a_cancel_hides_no_result_whose_holders_are_down`, and `test_a_result_from_before_deletions_were_noted_is_read_only_by_its_own_name`.

## The rules in 0.4.0

Stopped folders may have old news, so `ID@HASH` always reads a sound copy from them. They refuse an id or `ID@LIFE`, and print that name, if a folder has a note that the job was deleted,
or none has heard that the job is done. So they do for a result of 0.2.0 or earlier, until its cluster has run once under a later release.
A set-aside result keeps its `ID@LIFE` there only while its job is unfinished again, if the folders are the whole cluster's, each message and emitted file agrees with it, and it says that it read no other job's files. Those of earlier releases do not say.

`submit` leaves a receipt with the job's life in `receipts/` under its `--dir`. With it, every command that is given the id says that the catalog has gone back
if it lacks that life, even when a later job has the id. Without a receipt it refuses an id that a listed job shares, and names each job.
A machine that has just started gets up to two seconds to say what it keeps, before such a command is answered.
If a receipt or a set-aside file names a job that the catalog lacks, `troth forget` needs `--force` for a machine that has not said what it keeps, until all of that job's result has been seen.
So submit through a folder that is not restored with the machines.
