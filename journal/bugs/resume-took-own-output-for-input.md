# A job could not resume once it had emitted a file that an argument names

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** "the input mesh.txt is new", for a script that was requeued unchanged.
- **Cause.** Any file that an argument names is an input.
- **Fix.** One that the earlier run lacked, and has emitted with those bytes, is not.
- **Test.** `test_an_emitted_file_that_an_argument_names_is_no_new_input`.
- **Cost.** None.
