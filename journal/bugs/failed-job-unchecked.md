# ThreadSanitizer did not check a failed job for leaked threads

**Found by** a model reviewing eased tests. It is K50.

**How it showed.** A failed job ended by the system call, which no sanitizer sees.

**Cause.** That hid a report. The threads that prepare the heap and write checkpoints were joined only when the next began or the job was done, and a failed job can unwind nothing, since tasks may still run.

**Fix.** Those threads are detached, and their owners wait for their work and not for them. A failed job ends by `_Exit` again.

**Tests.** `exit_hook` in tests/process, and the two `failed_job_*` beside it, which run under ThreadSanitizer.

**Cost.** Under ThreadSanitizer, a failed job is reported if a task's own thread has ended and is yet to be joined.
