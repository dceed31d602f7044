# A checkpoint file that was cut short replaced its sound copy

- **Found by:** a model testing the core.
- **How it showed:** Two checkpoints after one copy was truncated, both were short, and the job went back to its root.
- **Cause:** Each checkpoint measured the files that it shared with earlier ones afresh, and a partner takes a file of another
  size for one that it lacks.
- **Fix:** A file keeps the size of its first listing. If it no longer has it, the attempt ends and the next loads the other copy.
- **Test:** tests/attempts/test_attempts.py, `test_a_checkpoint_file_that_was_cut_does_not_replace_its_other_copy`.
- **Cost:** The work since the last checkpoint, after such damage.
- **Tried:** Only refusing the checkpoint would have refused every later one too, since they list the same file.
