# Jobs under Slurm lost emitted files, and reported without them

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** jobs of an array that replaced each other's files, a result's file that replaced an emitted one, and a `report.json` beside an earlier job's file.
- **Cause.** Emitted files went only to `--out`. The report was made by a second `EmittedFiles`, which knew nothing of what the first had written or failed to.
- **Fix.** One object serves the whole run. Under Slurm it writes to the job's own `files/`, and offers each in `--out` as a result's are. The report gets its name only if it has no problem.
- **Test.** tests/clients/test_slurm_files.py.
- **Cost.** A link and a sync for each file.
