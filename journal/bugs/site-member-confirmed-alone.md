# A damaged member of a site's etcd confirmed writes that the others refused

- **Found by** a model testing jobs, as what [an earlier fix](site-gives-old-records.md) had left. A model mending the catalog then showed it on three real members.
- **Showed as** a done job that only the damaged member had, after one byte of its database had changed.
- **Cause.** A keeper reads the revisions of the key `coordinator` and of its receipt from one member, and makes them its conditions. A wrong one holds on that member alone, and so does every later write.
- **Fix.** Each of those keys has an echo, which the same transaction writes. Every answer includes both, and an endpoint in which they disagree counts as not answering. That needs no second member.
  An endpoint that lacks confirmed writes is passed over too, and a loss is believed only if every endpoint that answers shows it.
- **Tests.** tests/cluster/keepers/test_site_members.py. `test_so_is_damage_under_a_running_coordinator` also passes without the fix, since the members' revisions then happen to meet again.
- **Weighed.** Asking a second member for the outcome, as the keepers' own etcd does, stalls a site that offers only one. It also comes too late: by then the damaged member has a mark of progress that the sound ones lack, so they seem to have lost writes.
- **Cost.** Two more keys are read in each read, and four read and two written in each write, with no more round trips. A transaction takes 116 keys in place of 120.
  If the only endpoint has such damage, the cluster waits, and `status` names the echo whose deletion overrules that. So it does if the operator has deleted `coordinator` and etcd has since dropped its history.
- **Left.** Damage to a mark or a receipt makes a member skip writes, after which its other keys agree and are merely old. If no other endpoint answers, it gives the answers of an etcd that was restored from a snapshot, and a running coordinator writes back to it alone.
  Echoes of the marks would catch more of that, but not a member with an old last page. Never writing back would stall every real restore. The test is in tests/open/test_site_damage.py.
