# Under Slurm, a program that read an empty or late standard input failed now and then

- **Found by:** CI, where `test_a_step_that_leaves_cores_unused_says_so` failed once with a non-zero exit. That run's output is
  gone, so this is the cause that fits and not a proven one.
- **How it showed:** `srun troth run -- guest sum` fails with "the program read its standard input, which was not sent" whenever
  the end of the input reaches the first task after it has looked. A pipe that stays open for four seconds shows it every time. A
  long input stalled for good.
- **Cause:** srun forwards the input through a pipe, and with several nodes `run` looked at it once. srun also stops forwarding
  when any task's pipe is full.
- **Fix:** As on one node, the job is tried with a stand-in, and again with the input read to its end if it wants it. The other
  tasks read and drop theirs.
- **Test:** tests/launching/test_slurm.py, `test_a_pipe_reaches_the_program_however_late_or_long`.
- **Cost:** A program that reads piped input starts twice.
- **Tried:** Closing the other tasks' pipes did not help: srun still stalled on 7 MB.

## An empty pipe counted as one that had not been read

- **Found by:** a model reviewing the fix.
- **How it showed:** With `--checkpoint-dir`, a job under `srun` did not resume from a run whose input was empty, and one that read its empty input started twice, the second time only if the first task lived.
- **Cause:** So that timing would not decide what resumes, every pipe was taken for unread, even one that had ended.
- **Fix:** The pipe is looked at again just before the job is handed in. If an earlier run had an empty input, the command waits up to five seconds for the pipe's end.
- **Test:** `test_an_empty_pipe_is_an_empty_input`.
- **Cost:** Those seconds, for a pipe that stays open.
