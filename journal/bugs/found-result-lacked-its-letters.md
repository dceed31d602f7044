# A job was done without its emitted files, after a restore

- **Found by** a model that added a restored catalog to the fault tests, in three of the scenario's first four runs.
- **Showed as** a `done` job whose `troth result` exited with 1 on the running cluster: "the catalog has lost 2 of the job's 8 emitted files". `--out` lacked them too, and a confirmed message was refused when it was sent again.
- **Cause.** The backup was from the middle of the job. The job took up its result, but not the letters that the catalog had recorded since. They lay on the disks, and the remedy was to stop the cluster.
- **Fix.** The job records every letter that its result names, from whichever machine has a sound copy, before it is done. One that is lost costs only itself.
- **Test.** tests/cluster/account/test_found_letters.py, and the scenario `restored_catalog`.
- **Cost.** One write of the catalog for each 64 letters. They are listed by holder and name, since their order was lost with the catalog.
- **Left.** A letter whose holders are all down just then stays set aside, as `ID@LIFE-0`.
