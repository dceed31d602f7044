# What tasks printed after sync_with_stdio(false) was lost

- **Found by:** a model trying faults that users of other systems report.
- **How it showed:** `troth run` showed 0 of 20 lines.
- **Cause:** Only C's `stdout` was made prompt, and the keeper ends nodes without notice.
- **Fix:** C++ streams that have buffers of their own are flushed after each write, under a keeper and wherever nodes are forked.
- **Test:** tests/attempts/test_attempts.py, `test_what_is_printed_through_buffered_streams_appears_once`.
- **Cost:** A system call for each `<<` in such programs.
