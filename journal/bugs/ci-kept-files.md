# CI filled its own disk, and its report of a failure crashed

**Found by** a CI run on a disk with 12 GB free.

**How it showed.** The test of a 1,600 MiB history found too little room. `scripts/failures` then stopped with `is a named pipe`, before it had kept any log.

**Cause.** The harness keeps the folder of each test that fails, and the tests of open bugs fail in every run: about 30 folders, of up to 600 MB each. And a running node's output is a pipe whose name ends in `.log`.

**Fix.** `tests/open/run.py` removes the folder once the failure has matched its symptom. `scripts/failures` copies only regular files.

**Tests.** `tests/scripts`.
