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

## One member's word passed for a restore

Damage to a mark or a receipt makes a member skip writes, after which its other keys agree and are merely old. If no other endpoint answered, it gave the answers of an etcd that was restored from a snapshot,
and a running coordinator wrote back to it alone. A done job was then on that member only.

| Option | |
|---|---|
| Echoes of the marks | Catches more damage, but not a member with an old last page |
| Never write back | Stalls every real restore |
| Count the endpoints that show the loss | Two endpoints may lead to one member, and the user may name only one |
| **Count the members that show it, against etcd's own list** | Chosen. Each answer has its member's id. A restore replaces every member, and damage is one disk's. |

The count comes before a write-back, before the others' marks are erased, and before `forget --force`. Learners do not count. It costs two requests to each endpoint, and only once a loss is seen.

- **Cost.** After a real restore, a cluster that reaches only a minority of the members waits, as behind a proxy that always picks the same one. `status` says so. Its other marks are not erased meanwhile,
  so a keeper that never heard of the lost writes may go on from the snapshot until it hears from one that did. That was [mended later](loss-seen-by-one-keeper.md).
- **Tests.** `test_one_that_seems_so_is_not_believed_until_most_members_are_named`, and `test_a_loss_that_most_members_show_is_written_back` for the other side.
