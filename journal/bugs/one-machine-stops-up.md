# One machine's damaged credentials or bad disk kept every stand-in from starting

- **Found by:** a model checking the record of requests under faults.
- **How it showed:** `troth up` exited with 1 and left no keeper running, for one changed byte or one full disk. `keeper --credentials` did not mend it.
- **Cause:** The present set was loaded before it could be replaced, and a draft was written even if the set was there. Any machine's failure stopped those that had started.
- **Fix:** A damaged set is replaced if its authority's certificate or key shows it to be the one that is sent. In a cluster that has run before, `up` starts what it can and names the rest, as over ssh.
  The same goes for a damaged set of an earlier generation, which had made `rekey` fail on that machine, and `up` mends the cluster's own set from a machine's.
  `lineage` has a checksum now, which earlier versions ignore; one that they wrote gets it at the next `rekey`.
- **Test:** `test_damaged_credentials_are_mended_from_the_clusters` and the next two, in tests/keepers/test_folders.py; those of the lineage and of a damaged set in tests/security/security_test.cpp.
- **A wrong first fix:** It also replaced a set whose id differed. A model reviewing it showed one changed digit in the cluster's own `lineage` overwriting every sound copy.
- **Cost:** None.

CI then showed that a cluster which had only ever run for less than a tick was taken for a new one, since its keepers had not yet written their peers. They now write that file as soon as they first know a member.
A cluster whose stopped machines had all lost their disks was still taken for new, and one failure stopped the others. So `up` now leaves a mark of its own, `cluster.opened`, and the peers only stand in for it.
`test_up_knows_that_a_cluster_has_run_though_its_stopped_machines_have_lost_their_disks` shows that.
