# `retire` and a job that needed the machine waited for each other

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** the job ran out of memory on the rest and waited for the retiring machine, while `retire` waited for the job.
- **Cause.** A retiring machine counted as one that might return, but was never offered.
- **Fix.** A job that has run out of memory without it gets the retiring machine, and keeps it to its end.
- **Test.** tests/placement/test_placement.py, `test_a_job_that_needs_a_retiring_machine_ends_there_first`.
- **Cost.** One attempt is spent on finding out.
