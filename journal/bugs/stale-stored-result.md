# `troth result` printed a deleted job's leftover file

- **Found by** three models, testing requests, durability and the operator's tools.
- **Showed as** exit 0 and the old text, on a stopped cluster whose one machine had been off or retired at the deletion, and on a running one that had just said "there is no job".
- **Cause.** Any file named for the id counted. And a refusal was not counted as an answer, so the command took the cluster for stopped.
- **Fix.** Results name their [life](../storage/lives-of-an-id.md), every keeper's folder notes what was deleted, and the reader passes over what any folder knows to be. A refusal is an answer. No result is kept before its audits have passed.
- **Test.** tests/lives/test_lives.py, `LeftoverTest`.
- **Cost.** The header gains `life`, and the folder a file `deleted`. Older results are noted by hash.

## Jobs of earlier versions

- **Found by** a model reviewing the fix.
- **Showed as** two faults. A stopped cluster gave the result of a job that the earlier version had deleted while its machine was away. And a done job vanished at an upgrade, if the cluster had been upgraded once before, had deleted a job, and had gone back.
- **Cause.** Earlier versions record no deletions. And their jobs' lives are made from the place in the queue, which those versions use again and other clusters share.
- **Fix.** Each keeper's folder notes which of the earlier versions' results are still in the catalog, and the reader passes over that cluster's others. A record with no life gets one that is not on the list of deleted ones. Such jobs' results are matched by hash alone.
- **Test.** tests/releases/test_releases.py, the two with `an_earlier_version` in their names.
- **Cost.** The folder gains a file `standing`, which is sent once to each keeper that starts, and grows by 35 bytes for each such job.

## Folders of 0.2.0, backups, and silence

- **Found by** models testing the operator's tools and checking histories.
- **Showed as** three faults. A result that 0.2.0 had deleted was given. One whose deletion a backup had undone was refused. And by reading: any failure to connect, even to a running cluster, let a stale folder answer.
- **Cause.** A folder of 0.2.0 names no cluster. A folder's list of deletions only grew. Silence was taken for a stop.
- **Fix.** Such a folder belongs to the cluster of those beside it in `machines` or `hosts`. The coordinator tells each keeper that starts which jobs are done, and it strikes them from the deletions that it started with.
  The folders are read only if every address refuses, or `--dir` has no credentials.
- **Test.** `test_a_result_that_was_deleted_before_folders_named_their_cluster_is_not_read` in tests/releases, and in `LeftoverTest` the two on a backup and on a cluster that may be running.
- **Cost.** If the machines are off, `result` takes a second command, which the first names.
- **Left.** Both of the first two need the cluster to have run once since the upgrade or the restore. Until then only its catalog knows.

## Every keeper died as a deletion was recorded

- **Found by** a model checking histories of requests.
- **Showed as** exit 0 from `delete`, and then the deleted result from the stopped cluster.
- **Cause.** The command took it for a delay when it could tell no machine at all.
- **Fix.** It succeeds only once some folder has noted the deletion, and tries for 10 s.
- **Test.** `test_a_deletion_that_no_folder_has_noted_is_not_confirmed` in `LeftoverTest`. It costs nothing.

## Before the first start after an upgrade or a restore

- **Found by** a model listing what this entry had left.
- **Fix.** Among several keepers' folders, none of which has heard what stands, a result that names no life and has one copy is refused by its id. The message gives the name under which it can be read.
- **Test.** tests/cluster/fences/test_earlier_releases.py.
- **Second fix.** Both copies outlast a deletion that is followed at once by a stop. So the reader also opens the newest catalog in those folders, in files or in etcd, and refuses the id in the same way unless that lists the result. Three tests in tests/releases/test_deletions.py show it.
- **Cost.** A folder whose catalog is older than the job gives its result only by that name.
- **Left.** Folders with no catalog that saw the deletion could not tell. They [no longer try](../storage/stopped-folders.md).
  A refusal after a restore loses nothing, and ends when the cluster starts.
