# With SIGCHLD ignored, no child's end was seen

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** a keeper that was never started again, and killed nodes that "exited with status 0".
- **Cause.** The disposition is inherited, and makes `waitpid` fail.
- **Fix.** The command resets it and the signal mask first of all.
- **Test.** tests/clients/test_inherited.py.
- **Cost.** None.
