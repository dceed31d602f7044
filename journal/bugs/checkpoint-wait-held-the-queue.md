# A job that waited for its checkpoint's holders kept an idle cluster from later jobs

- **Found by** a model checking histories of requests.
- **Showed as** "it needs 1 machines and 0 are free" for up to ten minutes, where the manual allows one.
- **Cause.** That wait never gave up the job's claim.
- **Fix.** It does after a minute.
- **Test.** tests/keepers/test_site.py, `IdleClaimTest`.
- **Cost.** If the holders return later than that, a later job may have its machines.
