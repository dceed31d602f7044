# A stack overflow in a task's own thread named no task

**Found by** the model that wrote the crash reports.

**How it showed.** The node died with no report.

**Cause.** The handler needs a stack of its own, and only workers had one.

**Fix.** Every thread that the program starts gets one.

**Test.** `test_an_overflow_in_a_tasks_own_thread_names_the_task` in tests/process/test_process.py.
