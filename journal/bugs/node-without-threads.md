# A node that was refused a thread hung, or failed its job

**Found by** a model testing tasks under limits.

**How it showed.** With `ulimit -u` nearly full for a second, a job stayed at 0 tasks for ever. With room for some workers, it failed after 13 s.

**Cause.** The exception unwound past threads that nothing stops. One was joined, and the others aborted the process, which counted against the job.

**Fix.** Each of the runtime's threads and nodes is tried for 5 s. The node then says why, and dies as if it had been killed.

**Test.** tests/cluster/guests/test_thread_limit.py.

**Cost.** A direct run whose limit is too small takes 5 s to say so.
