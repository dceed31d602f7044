# A job that did without a machine waited for ever for another

**Found by** a model testing the fixes for stuck and signalled tasks.

**How it showed.** One of two machines was busy with another job. A task that waited 15 s for a server was stopped, and its job did not start again.

**Cause.** Busy machines counted as enough others, and only a running job counted the time for which it did without one.

**Fix.** A job that has waited for 3 s takes any machine again.

**Test.** `test_its_tool_is_stopped_too_and_it_does_not_wait_for_a_busy_machine`, in tests/cluster/stuck.

**Cost.** On a full cluster, a task may get stuck again where it was.
