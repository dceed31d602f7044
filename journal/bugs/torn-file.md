# A direct run that failed left part of a file in place of a whole one

- **Found by:** a model trying faults that users of other systems report.
- **How it showed:** One piece threw, and the earlier run's table had 1 row of 8.
- **Cause:** Files were truncated and written in place.
- **Fix:** They are written in a hidden folder, read back against their hashes, synced if they replace a file, and only then
  renamed.
- **Test:** tests/attempts/test_attempts.py, `test_a_direct_run_that_fails_leaves_the_earlier_file_whole`.
- **Cost:** A second pass over the files, and room for the old and the new at once. A link of that name is replaced, as by `troth
  run`. A killed run leaves `.troth-draft-*`.
