# With a site's etcd, a keeper that `rekey` had locked out took the lead

- **Found by** a model checking histories of requests.
- **Showed as** a new coordinator every few seconds, for ever. Through the old keeper, the old credentials read and deleted a later job.
- **Cause.** The site's etcd has certificates of its own, and a coordinator that refuses a keeper's credentials looks like one that has gone.
- **Fix.** The coordinator's record names the generation of its credentials, and a keeper with an earlier one does not stand. It keeps running, since an unfinished `rekey` must still reach it.
- **Test.** tests/keepers/test_site.py, `LockedOutTest`.
- **Cost.** Folders that are restored from before a `rekey` need the new credentials too, or that record deleted, which `status` says. No command does that, since a thief could send it to the locked-out keeper. Whoever has the site's own client certificate can still write to its etcd.
