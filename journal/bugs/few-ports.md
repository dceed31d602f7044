# Too few ports made a job retry for ever

- **Found by:** a model trying faults that users of other systems report.
- **How it showed:** 40 nodes over TCP with 20 ports neither ran nor failed.
- **Cause:** Every failure to listen counted as one that may pass.
- **Fix:** If the range is shorter than what the host's keepers need, it counts as a failed start, and the error gives the length.
- **Test:** tests/attempts/test_attempts.py, `test_a_range_of_ports_that_is_too_short_fails_the_job`.
- **Cost:** Nothing.
