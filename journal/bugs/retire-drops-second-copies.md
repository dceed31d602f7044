# Retiring one of two machines dropped its copies at once

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** while `retire` waited for a job, every result was on one disk, and was lost with it.
- **Cause.** The cluster counted as one machine from the first request.
- **Fix.** The last other machine holds copies until only they keep it, and is never told to release them.
- **Test.** tests/lives/test_lives.py, `test_the_last_other_machine_keeps_its_copies_while_its_retirement_waits`.
- **Cost.** None.
