# An array was taken for a file that had moved

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** a solution that did not replace the last step's, in an iteration that passed each to the next job.
- **Cause.** An input's path was made from its name. Nothing lay there, so any file with its bytes was spared as that input.
- **Fix.** A job records the true path of each input that has a name of its own, or that it had none.
- **Test.** `test_only_the_file_that_an_input_came_from_is_spared`.
- **Cost.** One more entry in the job's record for each such input.
