# A held job's checkpoint stayed at one copy, while the account counted two

- **Found by** a model comparing what repair and the scrubber look at with [the account](../storage/one-account.md).
- **Showed as** no second copy 90 s after one holder's was deleted or written over. The other holder's death would then have cost all the work.
- **Cause.** The scrubber knows only `kept/`. Holders of checkpoints were asked only when a machine came or went. A trunk's were also read every six hours, and a group's never.
- **Fix.** The coordinator visits the jobs that rest, one at a time, and asks each holder for the parts that the account counts there. The holder reads any file that is younger than its index. A missing part sets off the usual repair. Groups' copies are now read every six hours too.
- **Test.** tests/cluster/account/test_patrol.py. The six hours have none.
- **Cost.** At most two calls to each of four machines a second, while any job rests. So a loss is noticed in about 3 s, and a quarter of a second more for each holder of each such job.
- **Weighed.** Each keeper's scrubber could watch the files, but cannot tell a folder that has gone from one that is no longer needed.
