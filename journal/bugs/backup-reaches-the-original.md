# Commands on a backup acted on the running original

- **Found by** a model testing clients' requests against the promises.
- **Showed as** `troth result --dir BACKUP` printing a later job's result with exit 0, and `troth down --dir BACKUP` stopping the original. `delete`, `rekey` and `retire` reached it too, and so did the original's folder reach a copy that had been started.
- **Cause.** A copy has the original's credentials, id and addresses, and a command asked for nothing more.
- **Fix.** If no keeper holds any folder in `--dir`, the client first asks the cluster where its keepers' folders are. If one of its own is elsewhere and none is here, the cluster of that folder is not running. `--connect` skips the check.
  A copy on another host may have the same path, so the keeper makes a file of a new name in its folder, and the client looks for it.
  If that keeper cannot be asked, the folder must have the inodes that it noted in its lock file, and not be an image of its disk on another host. A folder of an earlier version must be at the path that the cluster names, and on its host unless the file system may be shared. Otherwise the command fails, since a restored folder looks the same.
  No request is sent while the check has no answer, which a redirection or an election used to allow.
- **Test.** tests/launching/test_copies.py, and tests/keepers/test_own_folder.py for other hosts.
- **What failed.** At first a keeper's redirection counted as the cluster's answer, so `result` did not go on to the stored copy. A model reviewing the fix then found that the backup of a machine that was off still passed, since the cluster names no folder for it. The folder's own note of where it last ran now stands in.
  The lock file first named the keeper's run. That missed a copy from the same run, from an earlier version, or of a machine that was off.
  Demanding the host of an earlier version's folder refused a login node on which its keeper's lock did not show, as another review found. An image on tmpfs or overlayfs passed for a shared folder.
- **Cost.** A synced write when a keeper starts. Up to two more requests, from a folder in which no lock shows. `--connect` is needed for a shared folder that is mounted at another path and whose locks do not show.
  So it is for a stopped keeper's folder that was restored, was moved to another disk, or is an earlier version's that the cluster cannot place.
- **Left.** While a machine is off, an image of its whole disk that is started with its address is that machine, restored from a backup. It catches up as any old disk does, so no promise is broken.

## An earlier version's backup on another network file system

- **Found by** the project's own documents.
- **Showed as** a `cp -a` copy at the original's path that commanded the running cluster. A test demanded just that, since its stand-in for a shared folder was such a copy.
- **Cause.** e7665cb noted no inodes, so a folder that might be shared was believed.
- **Fix.** Such a folder is believed only on its keeper's host. Elsewhere the command asks for `--connect`.
- **Test.** tests/cluster/keepers/test_own_folder.py, `test_an_earlier_versions_folder_serves_only_on_its_own_host`.
- **Weighed.** The files' change times tell most copies, but not a storage system's own, and they depend on two clocks.
- **Cost.** A login node on which the keeper's lock does not show needs `--connect`, until that keeper has started under a later version. A refusal is the lesser harm than a deletion.

## A copy made of hard links

- **Found by** a model reviewing the fix.
- **Showed as** `troth down` in a `cp -al` copy stopping the original.
- **Cause.** The copy has the original's locked file, so its keepers seemed to run there.
- **Fix.** A lock file with several names counts only in the folder that it notes.
- **Test.** `test_a_copy_made_of_hard_links_is_not_the_original`. It costs nothing.

## A keeper's own folder is refused after an upgrade

Open, and shown by tests/open/test_upkeep.py. A model reviewing the fix found it.

- **Showed as** "may be a copy" from the folder of a keeper that had not yet started with the new version. e7665cb served it.
- **Cause.** e7665cb noted a folder's path neither there nor in the catalog, so the folder and its backup have the same bytes.
- **Weighed.** Taking it for the original would let `down` or `delete` in a backup act on the running cluster again. The paths of its copies in the catalog go once they are made elsewhere.
  Files' birth times tell only some kinds of copy.
