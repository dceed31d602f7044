# A hold closed a driver's memos for good

- **Found by** a model that tested drivers.
- **How it showed.** After `troth hold` and `troth resume`, a call of 1,800 tasks ran millions, since its memo remembered nothing.
- **Cause.** A get that had not been answered in two quiet waves was taken for a deadlock. But the desk answers none during a pause. A desk whose thread was slow would have done the same.
- **Fix.** The desk must have looked at the get's promise since the job fell quiet, and found it unset.
- **Test.** `driver_pace_Pause` holds such a driver, but passes without the fix too. Only the tester's script, with slowed links, failed without it.
- **Cost.** None.
