# The segments of a set-aside result were nobody's while its head was away

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in one seed of about 300,000.
- **Showed as** a segment that was not repaired, and then a machine that retired with its last copy.
- **Cause.** Where the catalog has the job, a segment was set aside only with its head. The rule for a job that the catalog lacks had no such gap.
- **Fix.** A confirmed segment with no head is set aside with the job's other unlisted files.
- **Not mended.** It is still overlooked if another result of the same job is set aside, and that one's head is seen.
- **Test.** `coordinator_seeds` has such runs only rarely.
