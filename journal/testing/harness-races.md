# Races in the cluster tests' harness

About one case in 1,200 failed in each run of CI. Two were the system's: [one in the catalog](../bugs/sound-member-removed.md)
and [one in the coordinator](../bugs/deaths-forgotten.md). Reading the harness found these, none of which was seen to fail.
No limit or assertion changed.

| Race | Now |
|---|---|
| After three seconds of an election, `status` gives a keeper's last knowledge, with few keys. A poll then raised an error. So did one that read a file while it was being replaced. | Such a look shows nothing. The condition must still come true, and the last error is reported if it does not. |
| `await_checkpoint` took that same answer for no checkpoints, and so an old checkpoint for a new one. | It waits for the count. |
| A new coordinator gives 0 as the process of a keeper that has not reported. Killing that kills the test's own group. | `kill_machines` waits for the number. |
| A killed keeper counted as gone when its main thread was, while another could hold its lock and sockets. | It waits on a pidfd. |
| A port was chosen and closed, and any other test could be given it. | `reserve_port` holds it. |

The first bug was slow to find because the logs of isolated keepers went with their disks. They are now kept.

## What repeating the suite found

Over 4,500 runs of single tests, up to 40 at once on 12 cores or more, gave nine failures.

| Test | Cause | Outcome |
|---|---|---|
| `placement_retiring`, twice | A new coordinator forgot where nodes had died | Mended in the system |
| `launching_slurm_Steps` | A keeper redirected to an empty address, and the wait for machines ended at one silent round | Mended in the system |
| `keepers_stalled_up` | A keeper stopped when a stranger took its only peer's port | Mended in the system |
| `keepers_founding` | An interrupted `up` did not wait for the keepers that it killed. This is inferred from their folders. | Mended in the system |
| `keepers_site_stopped`, `cluster_real_jobs` | The fault could come before the state that it was aimed at | The tests wait for that state |
| `launching_surroundings_test` | A process had died with its parent | The test allows that |
| `placement_retiring` | A retiring coordinator was let go before its successor had found that no other machine could start a job | Open |
