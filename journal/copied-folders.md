# A copied folder is asked what it is

## The problem

A copy of a keeper's folder has its original's id, keys and addresses. Up to 4e8ca06 a keeper that found itself in a copied folder at a new address
noted the addresses that it knew, and then judged from who was up whether it had been restored or copied. Each fix of that left another way in.
The last was a machine that was new in the copy: it had no note, learnt the address of a machine that had not been copied, and joined the original.

A restore and a copy have the same bytes, and differ only in whether the original will run again. Only the user knows that.

## What tells a copy

| Option | Outcome |
|---|---|
| The inodes in `keeper.lock`, which commands use already | Backups often leave lock files out, and the note is neither atomic nor checksummed. A missing note would have to mean "copied", and so would a crash. |
| The folder's inode, in the checksummed settings | ext4 reuses a removed folder's inode, and two fresh hosts may well number theirs alike. Overlays may renumber at each mount. |
| **The folder's birth time, or its inode where there is none** | Chosen. It outlasts a rename and a mount, and `cp` cannot set it. |
| The file system's id | On XFS it is the device's number, which may change at a boot. |

Files that are put back into the very folder that they came from are not asked about: that can only be a restore. An image of a disk cannot be told at all.

## What a copy gets

Wholly new credentials would have meant rewriting the heading of every catalog file, and would be of generation 0, which a catalog that has seen a `rekey` locks out.
So a copy takes a successor of its credentials, as `rekey` makes, and an id that is derived from the new authority. Keepers that are started one by one
then need only the keys in common. The keys keep the clusters apart in TLS, and the id would do so by itself.

Dropping the folder's list of peers was not enough. The catalog's records name the original's addresses until each machine has reported, so a copy that was stopped at once had noted them again,
met only strangers at its next start, and stopped. A copy now notes only addresses at which it has seen a machine up.

`--copy` is refused in a folder whose keeper has run there. Otherwise a flag that was left in a service's command would take a keeper out of its cluster.
For the same reason the check that the original is not running comes before `--restored` is recorded: at first it came after, and a refused restore could no longer be called a copy.

Folders that an earlier version last ran in have no mark, and start unasked. The exception has `copied_from`: it is a copy that shares its original's id and keys,
and the code that kept the two apart is gone.
