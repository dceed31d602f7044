# Under Slurm, `report.json` said `done` before the files were there

- **Found by:** a model testing the clients.
- **How it showed:** The allocation ended during the fetch. The report said `done`, and `--out` had an earlier job's solution.
- **Cause:** The report was written first.
- **Fix:** It is `undelivered.json` until the files are synced in the job's folder and in `--out`. A file that cannot appear there holds the report back only if an earlier one has its name.
- **Test:** `test_there_is_no_report_until_the_files_are_in_place` in tests/launching/test_slurm.py.
- **Cost:** One more sync for each file.
