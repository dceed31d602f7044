# One machine with several endpoints of a site's etcd accepted no job

**Found by** two models, testing durability and histories.

**Cause.** `several_machines()` counted the catalog's holders, which for a site's etcd are URLs, so it waited for a second machine for ever.

**Fix.** Only the roster counts there. **Test:** `tests/keepers/test_site.py`, `test_one_machine_with_several_endpoints_runs_jobs`. It costs nothing.
