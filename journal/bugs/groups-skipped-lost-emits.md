# After a restore, a job with groups was done without files that they had emitted

- **Found by** a model testing the kept files. 0.3.0 has the bug too.
- **How it showed.** A site's etcd returned from a snapshot of earlier in the job, and the operator went on with `troth forget --force`. The job was done, and `troth result` exited with 0 and 27 of 36 files.
- **Cause.** The catalog does not name a group's checkpoint, so that does not go back with it. Each part had a mark of the messages that it might hold, but none of the emits that it had been told were safe. The group went on from past those.
- **Fix.** The answer to an emit has a mark of the job's emitted files so far, and a part keeps both marks. An attempt drops a part whose marks the catalog lacks. So it does with a trunk's salvaged part.
  Each request about mail carries the attempt's marks too, and one that the catalog lacks ends the attempt. Otherwise a group that ran on would cover its lost emit with a later mark.
  The coordinator now judges a mark in one request, where the machine had listed every message.
- **Cost.** A part has one more field, which earlier releases ignore. Parts that they saved have none, and are trusted as before. The coordinator keeps up to about 100 bytes more for each letter.
  A mark covers the earlier files of other groups too, so after a restore a group may begin again although its own are there.
- **Since replaced** by [timelines](../reports/timelines.md).
- **Test.** `test_a_group_does_not_go_on_from_an_emit_that_the_catalog_has_lost` and `test_a_group_emits_nothing_from_a_message_that_the_catalog_has_lost`, in `fences_lost_mail`.
