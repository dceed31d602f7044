# A checkpoint file of a deleted job passed for one of a new job with the same id

**Found by** a model testing the core under faults. A late copy of an old job's file landed in the new job's folder, the node appended to it, and a restore read the old records.

**Cause,** in the runtime: a file's name and the seed of its checksums held nothing that told two lives of an id apart. The keeper had its own part in it.

**Fix.** The seed also depends on the nanosecond at which the file was begun, and the manifest has it. Another file of that name fails its first check.

**Test.** `RecordFile.AnEarlierFileOfTheSameNameIsRefused`. It costs nothing.
