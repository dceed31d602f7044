# Writing back to a site's etcd undid a confirmed write

- **Found by** a model testing the operator's tools.
- **Showed as** an accepted job that vanished, and a cancelled one that ran to done. The site's etcd had stood still for 3 s during that write, and was later restored from a snapshot that had it.
- **Cause.** The coordinator confirms a write whose answer was lost once it has read that it landed. Its own picture of the records, from which it writes back, took only writes that were answered. So did its mark of progress.
- **Fix.** The picture takes a write whose outcome is unknown, since its writer never gives one up while it coordinates. The mark is read again, and saved, before such a write can be confirmed.
- **Test.** `test_a_write_whose_answer_came_too_late_is_not_undone_by_a_write_back` in tests/cluster/keepers/test_site.py. The change to the mark rests on reading.
- **What failed.** A test that stopped etcd before the command passed without the fix, since the stall then met the coordinator's check that it still leads. The test now drops the answers from when the long record arrives.
