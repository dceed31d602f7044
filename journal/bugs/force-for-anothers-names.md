# `forget --force` also forced the names of an interrupted `forget`

- **Found by** a model reading the code, and then shown on a cluster.
- **Showed as** the catalog going on without m3 and m4, unchecked, after `forget m3` was interrupted and `forget --force m4` given.
- **Cause.** The holders add up the names of a minute's commands, and took the last one's `--force` for all.
- **Fix.** A forced command takes over only names that were forced too.
- **Test.** tests/cluster/operator/test_consent.py.
- **Cost.** The interrupted command must be given again.
