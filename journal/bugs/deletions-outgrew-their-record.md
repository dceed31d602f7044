# Deletions were forgotten to keep their record short

- **Found by** a model testing limits.
- **Showed as** a job that came back as set aside, once 1,024 later coordinators had each deleted one. And an earlier version's logs stayed on a machine that had missed 128 deletions.
- **Cause.** The one record dropped its oldest reign, even as that was added, and its oldest ids.
- **Fix.** Older reigns, and the ids of earlier versions' jobs, get small records of their own.
- **Test.** `StoredDeletions` in tests/cluster/stored_job_test.cpp, and tests/releases/test_deletions.py.
- **Cost.** About 80 bytes of the catalog for each such reign or id, for good.
- **Left.** The inputs of a job that an earlier version deleted just before it stopped. It recorded nothing, so they look like those of a job that a restore has lost, which must stay.
