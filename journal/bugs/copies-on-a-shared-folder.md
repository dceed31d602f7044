# Over ssh, both copies of a result could be on one shared file system

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** With a `DIR` that the hosts share and no `--disk`, a job was `done` with both copies on the file server.
- **Cause:** Each host's folder is in `DIR` by default, and nothing looked at whose disk that is.
- **Fix:** Each host leaves a file in its `DIR`, and a new one that sees another host's refuses to start. The user then names a local disk, or `DIR` itself. Two names for one host pass, as stand-in machines do.
- **Test:** `test_hosts_that_share_the_folder_must_be_told_where_to_keep_results` in tests/launching/test_ssh.py. It replaces a test whose two hosts were one, which no choice of folder could satisfy.
- **Cost:** One more option on such sites.
- **A second find:** A model reviewing it saw a cluster of one host, as it grew, told to give `--disk DIR` and then refused for moving its disks. That option now only lifts the refusal there, and the same test covers it.
- **Weighed:** Only the user knows which disk lasts. Sites clean `/var/tmp`, and on diskless hosts it is memory, so with that default results would vanish with no fault at all.
- **Left:** A cluster that an earlier version started on several hosts goes on as it is, and so does a `--disk` or `TMPDIR` that is shared. `copies_share_file_system` shows both, and tests/open/test_durability.py the second.
  To refuse those too would stop a site that has only that file system, and uses that e7665cb documents.
