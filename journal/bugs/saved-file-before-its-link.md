# A checkpoint's file could be used before it had its second name

**Found by** a model reading the code.

**How it showed.** Only in a test whose disk lets a second user in during the link. In a job the callers take turns.

**Cause.** The first user was counted before its link existed, and the link could then fail.

**Fix.** The link comes first, and whoever loses the race removes its own.

**Test.** `saved_files_test`, in tests/unit/blocks.

**Cost.** None.
