# Under Slurm on two nodes, a killed keeper or task hung the job

- **Found by:** a model testing the operator's tools.
- **How it showed:** The catalog waited for that node until the allocation ended.
- **Cause:** Nothing restarted the keeper, and only nodes that Slurm had removed were forgotten.
- **Fix:** Each task starts its keeper again if a signal killed it. When a task ends, or its keeper does for good, it or its
  sweeper leaves a note, and the others forget that machine.
- **Test:** tests/launching/test_slurm.py, `TasksTest`.
- **Cost:** Nothing.
- **Tried:** At first the others asked only while the catalog was stalled. Under load, 20 runs of 24 then hung: one `forget`
  freed the catalog but did not reach the new coordinator, which waited for a second machine. They now ask for as long as the
  lost machine is listed.
