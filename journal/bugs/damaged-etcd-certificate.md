# A damaged `host.key` kept the catalog from healing, in silence

- **Found by** a model checking histories of requests under disk faults.
- **Showed as** a returning machine was added and removed every 17 s, with no problem shown, and the next loss stalled the cluster.
- **Cause.** etcd reads its certificate and key at every handshake. Its old connections kept it working, and it took no new ones. Nothing looked at those files again.
- **Fix.** The keeper compares them with what it wrote whenever it checks `records`, and writes them again.
- **Test.** tests/catalog/test_upkeep.py, `test_members_whose_keys_are_damaged_still_take_a_newcomer`.
- **Cost.** Two small reads a second on each holder.
