# A memo's key near 2 GiB made checkpoints that could not be restored

**Found by** a model testing the extremes.

**How it showed.** The restore said "a value is over the size limit", and the job began again.

**Cause.** A table's entry adds a head and addresses to the key, and the loader applied the program's limit to the sum. A task that is saved with notes after its arguments has the same shape.

**Fix.** The loader takes whatever its 32 bits can count.

**Test.** `SavedFiles.ARecordMayHoldMoreThanTheLargestValue`.

**Cost.** None.
