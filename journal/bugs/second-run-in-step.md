# A second `troth run` in one step ran nothing

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** exit status 0 on all nodes but the first, which waited for them.
- **Cause.** The meeting was named after the step, so the later call found the earlier one finished.
- **Fix.** Each task counts its calls on its node's disk, and the count is in the name.
- **Test.** `StepTest` in tests/clients/test_slurm_files.py.
- **Cost.** One empty hidden folder in `TMPDIR` or `--disk`, for each call.
- **What failed.** Waiting for the earlier folder to go was weighed. Several tasks may remove it, and a late one would take the new meeting with it.
