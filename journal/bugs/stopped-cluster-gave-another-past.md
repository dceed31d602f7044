# A stopped cluster gave a set-aside result for its job

- **Found by** a model testing the operator's tools.
- **Showed as** exit 0 with the result from before a restore, whose emitted file replaced the confirmed one. And a job that made a deleted result again was called deleted.
- **Cause.** Folders heard by life which results no longer stand, and both pasts of a job have one life. A hash that was noted as deleted stayed so.
- **Fix.** Folders hear the hash of each set-aside result of a listed job, which only `ID@HASH` then reads. They strike out the hash of any job that is done. `down` waits up to 2 s for that.
- **Test.** The two tests of `NameTest` in tests/cluster/account/test_pasts.py that have `stopped` in their names.
- **Cost.** None without a restore.
- **Wrong guess.** `down` first waited in its request for the jobs' figures, which it makes only if some job runs.
- **A regression.** At first any folder's word counted, so one that was away hid a result with which its job was done again. Only a holder's counts now.
