# A job that a restore had brought back could store no file

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in one seed of 6,000.
- **Showed as** a job that never ended, since every keeper refused its messages with "the job has been deleted".
- **Cause.** A keeper refuses the files of a job that was deleted in the present term. Terms go back with the catalog, so a later coordinator had the term of the deletion again.
- **Fix.** A keeper forgets that term when it hears of a new timeline, as it does its stamps.
- **Test.** `coordinator_seeds` has such runs only rarely. Its keepers use the real `SpentInputs`, but make that call themselves.
