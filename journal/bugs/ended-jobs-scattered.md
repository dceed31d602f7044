# Ended jobs took nearly twice the memory that they needed

`budget_ManyJobs` failed once in CI: two keepers grew by 2.4 MB over 61 kept jobs, where 2 MiB is allowed. It was no accident of that run. Six copies at once gave 1,536 to 1,868 KiB, so the margin had been a tenth.
My first guess, the recorded environment, was wrong: 6 kB more in the submitter's environment changed no record. heaptrack showed 21 kB of live memory for each job, and the rest was pages that a few small blocks kept.

| Change | Growth, KiB |
|---|---|
| None | 1,536 to 1,868 |
| A catalog in files changes its table in place. Each write had built a new one, which left the records scattered among the freed ones. | 1,252 to 1,456 |
| Two indexes hold strings, since a `path` keeps every component again (1.6 kB a job in each keeper). An ended job keeps no room for an attempt (1 kB). On a busier host. | 1,072 to 1,484 |

The test and its limit are as they were.

## Again, once threads were reused

The test failed at 2.4 MB after keepers had begun to [reuse their threads](../testing/ci.md). malloc keeps small freed blocks for each thread until that ends, and each such block keeps a page.

| From the 30th job to the 95th, side by side on a busy host | Growth, KiB |
|---|---|
| A thread for each call | 1,628 |
| Threads reused | 2,140 |
| And malloc's cache for threads switched off, which only the environment can do | 1,232 |
| **A thread ends after 16 pieces of work** | 1,712, 976 |
