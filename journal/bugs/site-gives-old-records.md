# A site's etcd could give a coordinator old records

- **Found by** the project's own documents.
- **Showed as** a done job that `status` no longer listed after a restart, when one endpoint hid its record, and as a cancelled job that ran again.
- **Cause.** Each value has a checksum, which an old value passes and a missing one never meets. The keepers' own members check each other, but a site's endpoints may be one member, or a balancer.
- **Fix.** Every write of a coordinator also stores a sum over all the records. The next coordinator adds up what it reads, and tries each endpoint until that matches. If none does, it waits and says why. `troth forget --force ENDPOINT` takes the records as they are.
- **Tests.** `test_a_member_that_hides_a_record_is_passed_over` and `test_an_old_record_is_not_believed_though_no_other_member_is_named` in tests/cluster/keepers/test_site.py.
- **Cost.** One more key in each write to a site's etcd, and two checksums for each record that it changes.
- **Weighed.** Asking two members needs two that answer, which a site need not provide.
- **What failed.** At first only the listing was refused. Single reads still worked, so `forget` took the catalog for sound and did nothing.
- **Left.** Records that an earlier release wrote last have no sum until the first write after the upgrade. A member that is wholly in the past is caught by the keepers' marks, as a snapshot is.

## The two keys that are read alone

- **Found by** a model testing jobs, which flipped a bit of a key's name in one of three real members.
- **Showed as** keepers that all exited for want of the cluster's id. With the coordinator's key hidden, a claim held on that member alone, and so did every later write.
- **Cause.** One endpoint's word that a key was absent was believed.
- **Fix.** The other endpoints are asked too. That costs a read from each, only for a key that is absent.
- **Test.** `test_so_is_one_that_hides_the_coordinator_and_the_id`.
- **Left.** One member's word still settled a write. That was [mended later](site-member-confirmed-alone.md).
