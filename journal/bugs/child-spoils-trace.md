# A Troth program that a task ran overwrote the job's trace

**Found by** a model testing the clients.

**How it showed.** The trace had the child's tasks and none of the job's.

**Cause.** The child inherited `TROTH_TRACE`, and truncated that file.

**Fix.** The variable is removed once the file is open.

**Test.** `test_a_program_that_a_task_runs_leaves_the_trace_alone` in tests/process/test_process.py.
