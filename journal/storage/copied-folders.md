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

A copy whose `kept` was a link to another disk shared its original's results, and `troth delete` in the copy removed both copies of the original's. `--copy` now refuses such a link.

## Folders of earlier versions

They have no mark. At first they all started unasked, except one with `copied_from`, and so a copy of one could mix with its original, which 4e8ca06 had guarded against.

| Option | Outcome |
|---|---|
| Ask all of them | Every upgrade in place would stop, also under a service manager |
| Only what 4e8ca06 compared: inodes, path and address | Releases before it noted no inodes or path, so a copy on the same host shows nothing |
| **Those, and whether the keeper last ran before its folder was made** | Chosen. `cp -a`, `tar` and `rsync -a` keep the time of `address`, and `cp -r` keeps the times in the log. A rename changes neither. |

What is left is a copy on the same host, of a folder from e7665cb or before, that has kept neither times nor log, or is on a file system with no birth times. It has the very bytes and dates of an original.

## A cluster's identity, and earlier releases' folders, in 0.4.0

Several clusters may share one set of credentials. So the founder also draws an id, which each machine writes in its `keeper.json` when it
first joins. Every request between keepers or catalogs names it, as does a command whose `--dir` holds keepers, and a keeper of another cluster
refuses the request.

- In a site's etcd the id is a record. If that etcd has another id, or has lost it, a keeper that is starting stops, and one that is running waits.
  Keepers with the same credentials and the same etcd are one cluster.
- A cluster that 0.2.0 or earlier founded takes its id from its catalog's files, when its keepers first start under this version.
- A keeper that was away while the old version last restarted or moved the catalog comes to another id. It rejoins once the running cluster knows its name,
  its address, its catalog's port and one of the files that it keeps, if it has any. A holder that the catalog is waiting for needs only its name and that port.
  With `--ports` neither the port nor a file proves anything. A former holder then needs a job that both catalogs have, and any other keeper must have no files.
  It first links what it held into `before-rejoining/`, which you may delete.
  Otherwise it logs `belongs to another cluster` and deletes nothing. If it does belong, stop it, delete its `keeper.spare`, and copy `cluster` into its `keeper.json` from another keeper's.

If two clusters from 0.2.0 or earlier share credentials and both have `--ports`, one can take in a machine of the other that has the name and address of its own.
That machine must keep no files and hold no catalog, so nothing is lost. Give such clusters different credentials.

A folder that an earlier version last ran in is asked if its `address` file or the end of its log is older than the folder itself, if it has other inodes than
`keeper.lock` notes, or if it is on a host's own disk and last listened at an address that the host lacks. So an upgrade in place is not asked, unless the host's address has changed too.
A folder from e7665cb or before is also asked if it has no `keeper.log`, or its file system gives no birth times. Give the original `--restored`.
