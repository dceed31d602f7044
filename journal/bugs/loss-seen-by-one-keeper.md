# A keeper went on from a snapshot although another had seen the loss

- **Found by** the project's own journal, as the cost of [an earlier fix](site-member-confirmed-alone.md).
- **Showed as** a keeper that coordinated from a restored etcd, while another waited for the writes that it lacked. The keepers were told of one member of three.
- **Cause.** A keeper that sees a loss erases the others' marks, which stops them. That cannot be undone, so it needs most members to show the loss. With fewer it told nobody.
- **Fix.** It now writes the marks that it misses in one record. Every call is conditional on that record's value, and a keeper that reads it requires those marks as if they were its own.
- **Weighed.** A bare flag would let one damaged member stall the cluster until someone cleared it. This record needs no clearing: it means nothing to a keeper that reaches a member with those writes, or once a write-back or `forget` has begun a new epoch.
  A condition on its revision would have stalled every keeper whose first endpoint is the damaged one, since that counts revisions unlike the others.
- **Test.** `MinorityTest` in tests/cluster/keepers/test_site_members.py.
- **Cost.** One more comparison in each call, and no more round trips.
- **Left.** Until a keeper that knows better has started, this is a restore of every disk that saw the write, which [cannot be told](../storage/catalog-limits.md).
