# Under `srun`, a large standard input was lost with any node

- **Found by** a model checking a record of requests.
- **Showed as** a failed job if the first node died before the job asked for its input, and a hang if another did.
- **Cause.** So as not to wait for an endless pipe, the first task had come to read ahead only an input that fitted in the pipe. `srun` passes on no more once a node is gone.
- **Fix.** It reads for as long as 256 KiB come every 2 s. An input that ends goes with the job, and any other is kept for a later start.
- **Test.** `test_a_large_input_goes_with_the_first_start` in tests/launching/test_slurm.py.
- **Cost.** 2 s for a pipe that has bytes and stays open, and up to 2 GiB in `TMPDIR` for one that flows for ever.
- **Left.** An input that comes slowly still depends on every node until the job has it.
