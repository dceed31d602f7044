# A stopped task's tool ran on beside its second run

**Found by** a model testing the fixes for stuck and signalled tasks.

**How it showed.** A task ran `timeout 100 tool`, which waited 18 s in silence and then wrote a file. The job was done with 120 lines for 100.
A task whose `solver &` computed was also taken for stuck.

**Cause.** The keeper killed a domain's process group, which `timeout`, `setsid` and `mpirun` leave. The watch on tasks followed only children, and so missed orphans.

**Fix.** Each domain's processes inherit a mark, in a resource limit that Linux does not enforce. The keeper kills the orphans that have it, and the watch counts them.

**Test.** `test_its_tool_is_stopped_too_and_it_does_not_wait_for_a_busy_machine`, and `orphan` in `LongWaitTest`, in tests/cluster/stuck.

**Cost.** A daemon that a task starts now ends with the attempt.

A session would not do, since `setsid` leaves it, and a variable would show in the job's environment.
