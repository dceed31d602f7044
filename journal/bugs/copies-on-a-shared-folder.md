# Over ssh, both copies of a result could be on one shared file system

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** With a `DIR` that the hosts share and no `--disk`, a job was `done` with both copies on the file server.
- **Cause:** Each host's folder is in `DIR` by default, and nothing looked at whose disk that is.
- **Fix:** Each host leaves a file in its `DIR`, and a new one that sees another host's refuses to start. The user then names a local disk, or `DIR` itself. Two names for one host pass, as stand-in machines do.
- **Test:** `test_hosts_that_share_the_folder_must_be_told_where_to_keep_results` in tests/launching/test_ssh.py. It replaces a test whose two hosts were one, which no choice of folder could satisfy.
- **Cost:** One more option on such sites.
- **A second find:** A model reviewing it saw a cluster of one host, as it grew, told to give `--disk DIR` and then refused for moving its disks. That option now only lifts the refusal there, and the same test covers it.
- **Weighed:** Only the user knows which disk lasts. Sites clean `/var/tmp`, and on diskless hosts it is memory, so with that default results would vanish with no fault at all.

## A shared `--disk`

- **Fix:** The hosts look for each other's files in `--disk` too, so a cluster with a `DIR` is refused there as well. Giving `DIR` as `--disk` lifts that, and moves no folder that exists.
- **Test:** `test_a_disk_that_the_hosts_share_is_refused_too`.
- **Cost:** A new cluster that is to rely on a shared disk must have its `DIR` there.
- **Weighed:** Choosing holders by file system helps only if some hosts have another at that path. Where all share it, no choice of holders does.
- **Left** until [the test of two disks](../storage/two-disks.md): A cluster that is already there goes on as it is. So does `troth run` with no `--dir`, or under Slurm, where e7665cb documents a shared `--disk` as the way to resume. It gives the result to the user at once.
  `copies_share_file_system` shows these. To refuse them too would stop a site that has only that file system.
