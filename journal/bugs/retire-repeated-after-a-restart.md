# A killed `retire` could not be repeated after a restart

- **Found by** a model testing the account of kept files.
- **Showed as** "m3 is down; start it", for a keeper that had retired and so refused to start.
- **Cause.** The two witnesses of its stop remembered that only in memory.
- **Fix.** They note it in their folders. The note names that one order to stop, so a later machine of the same name that crashes does not pass for retired.
- **Test.** tests/cluster/account/test_farewells.py.
- **Cost.** One synced write on each witness.
