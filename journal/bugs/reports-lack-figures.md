# Reports lacked figures

- **Found by** two models, testing requests and the clients.
- **Showed as** no `start_seconds` after a fault; no `machines`, `cores`, `peak_bytes` or `network_bytes` for a cancelled or failed job; `copies_share_file_system` false for one machine seen from another host.
- **Cause.** The first lived only in the coordinator's memory and only for attempt 1, the next were written only for a done job, and the last looked at the files before it counted machines.
- **Fix.** The record keeps them, and machines are counted first.
- **Test.** tests/placement/test_placement.py, `ReportTest`, and tests/limits.
- **Cost.** Three numbers in the record.
