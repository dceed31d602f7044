# A job kept all of its checkpoint in one failure domain

- **Found by** the authors of failure domains.
- **Showed as** no copy on the only machine of another domain, for a job of five.
- **Cause.** Spares in other domains were taken only if there was one for every four machines, to keep commits quick.
- **Fix.** Any number will do.
- **Test.** `test_a_job_in_one_failure_domain_has_its_checkpoint_in_another_too`.
- **Cost.** A few machines may take the copies of many, which slows commits.
