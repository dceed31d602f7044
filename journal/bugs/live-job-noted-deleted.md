# A job that nobody deleted lost its logs, and a stopped cluster refused its result

- **Found by** a model checking histories of requests.
- **Showed as** a tenth of short jobs, while one idle keeper paused for a second. New with [the fix for lost jobs' results](lost-jobs-result.md).
- **Cause.** A release lists the lives that are known when it is made. A job that was accepted and done before it arrived came back as unknown, and since its id was in use it was taken for superseded, by itself.
- **Fix.** A life that the catalog has, or has deleted, is not a lost one.
- **Test.** tests/lives/test_lives.py, `test_a_job_that_overtakes_a_release_is_not_taken_for_a_lost_one`.
- **Cost.** None.
