# With several hung mounts, a job never left them all

**Found by** a model testing the fixes for stuck and signalled tasks.

**How it showed.** A mount hung on four machines of six. The job was stopped at 22, 65, 228 and 872 s, and then had the first of them again.

**Cause.** Each stop named one machine, which the job did without for 30 waits. The next three waits took 84.

**Fix.** Each stop renews the absence of the earlier machines, and names all on which a task has waited in a file system for 5 s. Groups that got stuck together are judged with the same patience.

**Test.** `test_a_job_leaves_several_machines_at_once` and `stuck_watch_test`, in tests/cluster/stuck.

**Cost.** If a shared file system stalls for 10 s, the job does without more machines for the next 5 minutes.
