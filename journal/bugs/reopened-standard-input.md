# A job that opened /dev/stdin read one newline

- **Found by:** a model testing the clients.
- **How it showed:** `producer | troth run -- program /dev/stdin` was done with the sum 0.
- **Cause:** The stand-in for an input that was not sent was a file, and a read was noticed by one description's offset. Opening
  it by name makes another. And a read on a far machine just before the job's end was never looked for.
- **Fix:** The stand-in is a pipe with one byte, which every opening shares (keeper/node/job_input.cpp). Each audit looks at it,
  the last one included.
- **Test:** tests/attempts/test_attempts.py, `test_a_pipe_that_is_opened_by_name_is_sent_or_missed` and
  `test_a_pipe_that_is_read_on_another_machine_just_before_the_end_is_missed`.
- **Cost:** Nothing.
