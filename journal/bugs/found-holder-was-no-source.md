# A job started again for ever beside the only copy of its inputs

- **Found by** a test of moved inputs, once under load.
- **Showed as** attempt after attempt that stopped with "no machine had the program and inputs".
- **Cause.** A try copies from the first eight machines that are recorded or hinted at. An attempt that lacks its inputs makes hints of all its machines.
  Every search then found the true holder, but a machine that was already among the hints kept its place there, beyond the eighth. It took an attempt that began before the second copy was made.
- **Fix.** A hint always goes to the front, and the last holders stay there. Once a try has found no copy, every leaving machine is a source too.
- **Test.** The second of tests/cluster/account/test_old_records.py.
- **Cost.** None.
