# Hosts that `up` refused for a shared disk stayed in the cluster

- **Found by** a model testing the operator's tools.
- **Showed as** a cluster of one host that refused every job after a failed try to grow.
- **Cause.** The disks were compared only once the new keepers had joined.
- **Fix.** The earlier hosts start first. Each new one seeks the first keeper's proof over its ssh session, before it has a keeper or a place in `hosts.json`.
- **Test.** `test_hosts_that_are_refused_for_a_shared_disk_do_not_stay` in tests/launching/test_ssh_refusals.py.
- **Cost.** One more round trip when a cluster grows.
- **Weighed.** To retire them afterwards would move the catalog twice, and a killed command would leave them in.
