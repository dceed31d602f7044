# A task that raised SIGPIPE failed its job after 20 attempts, unnamed

- **Found by:** a model trying faults that users of other systems report.
- **How it showed:** "nodes died in 20 attempts".
- **Cause:** Only five fault signals were reported.
- **Fix:** SIGPIPE, SIGXFSZ, SIGTRAP and SIGSYS are too, unless the program handles or ignores them.
- **Test:** tests/attempts/test_attempts.py, `test_a_signal_that_a_task_brings_on_itself_names_the_task`.
- **Cost:** Nothing.
