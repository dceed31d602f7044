# Only a deletion removes a done result

**The problem.** After a `forget` split, a job that was done on one side and cancelled on the other lost both copies of its result when the sides met (3 of 3 runs).
A job that only the losing side had left the list without a word, and its id could give another job's answer (6 of 6). After a restore and nine restarts a done job went silently (3 of 3).

## Every path that unlinks a result

| Path | Before | Now |
|---|---|---|
| A release, life deleted | Goes | The same |
| A release, life cancelled | Went, though the holder knew it as done | Only a provisional copy goes |
| A release, life done | Went, whatever its hash | A provisional copy goes. A done one goes only if the catalog's result has its hash, and is secure on two other machines. |
| `is_spent`, hash among the deleted | For results with no life | For any, since a set-aside result may share its life with a job |
| `is_spent`, never accepted, or equal to an input | Could match a result | Never applies to a result |
| A superseded life | Written into every folder as deleted, so it could not be read | A field of its own. An old folder's note is revoked when the result is sighted. |
| `place_copy`, `drop_cached`, `trim_cache` | The same hash is in place first, or only the cache | The same |
| `retire`, `forget` | Counted only the catalog's jobs | Also the last copy of what is set aside |
| `troth delete ID`, `--all` | Took every result of that life | Refuse or pass over a job whose life has another result, until that is deleted by name |

A surplus copy now takes two releases to go, since the keeper reports it and the coordinator then names it.

## Where the list lives

| Option | |
|---|---|
| Merge the other side's ended jobs into the catalog | Needs records that the losing holder has overwritten, and a restore can undo the merge |
| A record for each set-aside result | The same, and a second truth to keep in step with the disks |
| **What machines report to each coordinator** | Chosen. They already reported strays. It cannot go back with the catalog. It lags a start by a few seconds, and lists no machine that has been down since. |

At first the copies were not repaired, so two losses in turn, however far apart, took a result. The replicator of a job's result now serves for these too, and the new holder simply reports one more stray.
The lag let a client with no receipt read, or delete, the later of two namesakes just after a start. Such a request now asks the machines at once and waits for them, for at most two seconds, since one whose disk hangs never answers.
Answering "again" would have made `wait --timeout` report a done job as running. `delete ID` had ignored receipts, and removed another client's job that had taken the id after a restore.

## The split

| Option | |
|---|---|
| The command draws an id and tells each keeper | Cannot reach machines that are off, and two tries draw two ids |
| Keepers ask to rejoin, as after an upgrade | A machine of the other side would change sides whenever that restarted |
| **The id is in the layout** | Chosen. It is written with the new era, so a crash leaves both or neither. A machine follows when it hears, unless it was named or its layout has gone past the split. |

The steward decides, and not the command, since the names of several `forget`s add up. One of two holders is no majority: the other cannot go on without a `forget` of its own, and then the fork is disputed as before.
`troth run` forces its own `forget`, so a running command follows the new id.

A first design took the new id after the layout. A message sent between the two has the old id and the new layout, which a forgotten machine would have adopted.

## The eight origins

A layout remembered eight eras, and past that a fork could not be told from an old disk.

| Option | |
|---|---|
| Keep the eight, since the losing side's results are now set aside | A wrong guess. The restored disks may have held both copies, so that the returning holder has only the record, and the job still went without a word. |
| Remember every era | About 100 bytes each in every message, and an etcd that keeps failing adds one every three seconds |
| Remember each machine's last era | Grows with the machines, and gives no common origin by which a holder could concede |
| **Remember every era that changed a job** | Chosen. Others are left out once eight have followed. A voter from such an era looks like a fork, finds its digest equal to the origin's before, and concedes. |

With gaps, two layouts part at their latest common origin, and not at the first after which they differ. What earlier versions had dropped stays unknown.

## Receipts

A life has the coordinator's term and the job's place, so it serves as the catalog's position, and a catalog that lacks it without having deleted it has gone back. A count of writes would not do: a restored catalog soon passes it.
Receipts lie in `--dir`. A folder in the user's home would outlast a restore of that too, but would grow with every `troth run`. They are not synced, which would slow each `submit`; a lost one only loses the explanation.
