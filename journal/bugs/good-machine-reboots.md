# A job failed while the only machine that could start it rebooted

- **Found by** a model checking histories of requests.
- **Showed as** `cannot run work: Permission denied` for a job with a checkpoint, a second after its machine went down.
- **Cause.** A program was blamed once it had not started on any machine that was up.
- **Fix.** A job that has run keeps trying while a machine on which it has not failed has been down for under ten minutes.
- **Test.** tests/cluster/test_blame.py, `test_a_job_waits_for_the_only_machine_that_can_start_it_to_reboot`.
- **Cost.** Such a job takes up to ten minutes to fail if that machine is gone for good.
- **Left.** Three crashes on the only machine that is up still fail a job. Waiting there would hold back every real crash's report while any machine is down.
