# `--out` was given up for a fault that passed, and never for a mount that hung

- **Found by** models checking histories and testing clients.
- **Showed as** a done job without an emitted file whose holders had restarted; and a job that never ended although the other holder could write.
- **Cause.** Every failure counted as the folder's, and four were final. A call that is kept alive has no limit.
- **Fix.** The writer waits for holders, asking where they are now, and passes over only a file that is lost. Faults of the cluster never count. The folder's count after a minute. A try that is overdue is replaced, with twice the patience.
- **Test.** tests/cluster/fences/test_deliveries.py.
- **Cost.** A folder that stays full is reported a minute later. Waiting for ever was rejected, since nobody can fetch a result until its job is done.
