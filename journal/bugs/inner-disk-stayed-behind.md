# A restored or renamed folder ran its keepers at the old path

- **Found by** a model reading the code, and then shown on a cluster.
- **Showed as** `up` in a copy starting the original's keepers, after `up --hosts --disk DIR`. Deleting the original after a restore would then have lost every later job.
- **Cause.** `hosts.json` had only the absolute path of `--disk`.
- **Fix.** It also has the way there from the cluster's folder, if that leads inwards. `up` follows it when the hosts' folders are found there.
- **Test.** The last two of `DiskTest` in tests/cluster/operator/test_others_folders.py. It costs nothing.
