# An allocation was held after its batch script had died with its node

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** Slurm 22.05, with `--no-kill`, takes the node out and lets the step go on. The other nodes delivered the result, and the allocation was then held until its time limit.
- **Cause:** Only the end of the script ends an allocation, and no script was left.
- **Fix:** A task that reports in the first node's place asks whether the script ran there. If so it waits until Slurm has taken that node out, and cancels the job unless another step runs.
  It leaves as soon as the node answers a connection, as one does whose task was only killed or paused. An array's job is named with its index, since the last one's plain id means the whole array.
- **Test:** `BatchNodeTest` in tests/launching/test_slurm.py.
- **Cost:** Slurm records the job as cancelled, and `report.json` has its true state. The task asks Slurm every 5 s while it waits, for up to 30 minutes.
- **Limits:** The script's later lines never run, since the script and `srun` are Slurm's processes. A step that leaves out the script's node has no keeper there to dial, so it dials the address that `srun` called from.
  The allocation of a heterogeneous job is still held. If the first node dies before it has submitted the job, the step fails by name, and nothing had been confirmed.
