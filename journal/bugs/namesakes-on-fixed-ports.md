# With `--ports`, an upgraded cluster took in another's holder and kept out its own

- **Found by** the project's own documents.
- **Showed as** a keeper of one cluster from 0.2.0 joining another with the same credentials. A true holder that had no files was refused.
- **Cause.** With fixed ports, the only evidence was a kept file's job id and hash. Two clusters that ran the same jobs share those.
- **Fix.** The keeper reads its own stopped catalog, and shows when some of its jobs were submitted. No other cluster has one of those moments. If the cluster's catalog is waiting for that keeper, the one that is asked reads its own disk too.
- **Tests.** `test_nor_does_one_with_a_range_of_ports` and the three on `fixed_ports` in tests/releases/test_releases.py.
- **Cost.** With `--ports`, a keeper that missed the last era and has files but no job in common is now refused, and needs the step in docs/cluster/catalog.md.
- **What failed.** An earlier look gave this up because reading a stopped catalog needed an etcd. [It no longer does](restart-on-full-disks.md).
