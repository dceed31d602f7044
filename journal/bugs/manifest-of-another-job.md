# A job resumed from another job's checkpoint, and gave its answer

**Found by** a model testing tasks. It copied a backup of an earlier job's checkpoint over the folder of a running job of the same program, and killed a node.

**Cause.** An [earlier fix](checkpoint-file-of-another-job.md) tied data files to their manifest, but nothing tied a manifest to its part. Both jobs had files of the same names and sizes, which is all that a keeper compares.
For the same reason a spare was not sent files that it seemed to have.

**Fix.** A manifest's name ends in a hash of its contents, which is checked as it is read. The keeper's index has that name, the attempt's token and a checksum. Data files have the time in their names, so another job's do not replace them.

**Tests.** `tests/restores`: `BackupTest`.

**Cost.** Longer names. A checkpoint is read only by the program that wrote it, so no older one is affected.
