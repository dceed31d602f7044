# A job failed while the only machine that could start it rebooted

- **Found by** a model checking histories of requests.
- **Showed as** `cannot run work: Permission denied` for a job with a checkpoint, a second after its machine went down.
- **Cause.** A program was blamed once it had not started on any machine that was up.
- **Fix.** A job that has run keeps trying while a machine on which it has not failed has been down for under ten minutes.
- **Test.** tests/cluster/test_blame.py, `test_a_job_waits_for_the_only_machine_that_can_start_it_to_reboot`.
- **Cost.** Such a job takes up to ten minutes to fail if that machine is gone for good.

## The same, in three more ways

- **Found by** a model reviewing that fix.
- **Causes.** That the program had started was not written down until the first checkpoint, so a new coordinator did not know. Crashes and deaths were still judged by the machines that were up.
  And a machine that had once been unfit, as with a disk that was full for a second, was never tried again before the verdict.
- **Fix.** The first start is recorded. A job that has failed on a single machine, or whose nodes died, waits for one that is away, and tries an unfit one again.
- **Tests.** `PassingFaultTest` there, and `AMachineThatWasUnfitIsTriedAgainBeforeAJobIsBlamedButNotForEver` in tests/placement.
- **Cost.** One more write to the catalog for each job. A real crash is reported up to ten minutes late if only one machine can run the job and another has just gone.
  A crash on two machines, or a program that starts on neither of two, is reported at once as before.
