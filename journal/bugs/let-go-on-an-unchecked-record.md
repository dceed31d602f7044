# A machine was let go on the word of an unchecked record

- **Found by** a model testing the operator's tools, by reading.
- **Showed as** a retired machine with the only copy of a result.
- **Cause.** A catalog that has gone back names the holders of its time. A new coordinator checks eight jobs at a time, and until a job's turn its row concerned only those holders.
- **Fix.** Until they have been asked, the row concerns every leaving machine that keeps files.
- **Test.** The first of tests/cluster/account/test_old_records.py.
- **Cost.** After a change of coordinator, such a machine waits for one round of checks of all jobs.
