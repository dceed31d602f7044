# Deleting a set-aside name deleted another job

**Found by** a model testing upkeep. One bit of a deleted job's leftover result decayed, so that its first line named the next job's life. Deleting that name erased the next job.

**Cause.** The life came from a line that had passed no checksum, and was recorded as deleted. It could also be marked as superseded.

**Fix.** A life is deleted or superseded only on the word of a file that has read right. A damaged one is deleted by its hash.

**Tests.** `test_a_life_that_has_decayed_into_another_jobs_deletes_no_job`.

**Cost.** Such a deletion waits until the scrubber has read the file once.
