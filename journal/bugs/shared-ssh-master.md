# One command killed another's ssh sessions

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** a `run --hosts` that lost every host when another ended.
- **Cause.** With `ControlMaster auto`, its ssh became the master.
- **Fix.** It passes `ControlMaster=no`, which still uses a master that exists.
- **Test.** `test_ssh_never_becomes_a_master`.
- **Cost.** None.
