# A stopped cluster gave a result, and the job then ended with another

- **Found by** a model reviewing [the wait for late holders](cancelled-jobs-result.md#the-machines-with-the-result-started-late).
- **Showed as** two results for a job that reads the clock. Its cluster stopped between the second copy and the catalog's last write, and `troth result` read a copy.
  Then one copy was lost and the other's machine started late, or both machines were forgotten, so the job ran again.
- **Cause.** A copy could be given out while the catalog still let its job run again. The next coordinator could only guess whether one had been.
- **Fix.** Both copies stay provisional until the catalog has the job as done. The holders then drop their marks, and only then do clients see `done`.
  That holds on one machine too. The wait for late holders is gone. A late release can no longer drop the mark of a file that is still arriving.
- **Test.** tests/limits/test_room.py, `LateHoldersTest`. It stops a real cluster in that gap, by pausing its etcd. The earlier tests made up the disks' state, which no stop leaves any more.
- **Weighed.** Waiting for one machine, not two, stalls a job for ten minutes whenever a machine is off, and still gives two results after that.
  A third write to the catalog would spare the refusal below, but needs a state between running and done that `cancel`, `forget` and `retire` all know.
- **Cost.** One more call to each holder at a job's end, and two more syncs on one of them. If the coordinator or both holders fail between the write and those calls,
  the job is done while the folders still refuse its result. The next coordinator's check of the copies ends that.
- **Mended later.** That coordinator shows the job as done before its check, so a stop in its first moments leaves the refusal. A model reviewing the fix found that. Its test is in tests/cluster/lives/test_set_aside.py.
