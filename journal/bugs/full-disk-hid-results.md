# With one of two disks full, no result could be read

- **Found by** a model that tried to break the latest fixes.
- **Showed as** `result` and `wait` failed for a done job, with both machines up. New with [confirmed answers](cut-off-answers.md).
- **Cause.** The coordinator proved that it was current by a write.
- **Fix.** For what the catalog already has, it reads the leader's record.
- **Test.** tests/limits/test_room.py, `test_a_result_is_given_while_one_of_two_disks_is_full`.
- **Cost.** None; it saves a write.

## Again, once a write had been tried

- **Found by** a model testing the operator's tools.
- **Cause.** A read first sends the mirror the write that it lacks, which a full disk refuses for ever.
- **Fix.** If the mirror says that it is in this era and still lacks that write, the read answers from the records as they were before it.
- **Test.** The same, which now tries a `submit`.
- **Cost.** The first holder keeps both versions of the records in memory until a write is confirmed.
