# A restore with a site's etcd began no timeline

- **Found by** a model testing the operator's tools.
- **Showed as** a done job whose groups had read `mon` and whose trunk had read `thu`, with status 0, after the keepers' folders and the etcd were restored together. A Python follower was not told, and waited for ever.
- **Cause.** Troth's own holders begin a [timeline](../reports/timelines.md) whenever they take up a disk. A site's catalog began one only in `forget`, and trusted the keepers' marks to show a loss. Those are on disks too.
- **Fix.** One rule for both: a timeline goes on only on the word of processes that have run throughout. With a site's etcd that is the new coordinator, which must have followed the last one, and the etcd itself. [The decision](../storage/site-timelines.md) has the evidence for that.
  Group checkpoints, salvaged parts, lingerers, followers and drivers all go by the timeline, so none of them changed.
- **Tests.** tests/cluster/fences/test_site_restores.py. `NoRestoreTest` guards the other side, and passes without the fix.
- **Cost.** A coordinator that is writing makes two more calls to etcd each second. An election reads three times more, and writes once more if it begins a timeline.
  Running groups go back to their checkpoints if the coordinator is lost while etcd elects a leader, or if the winner has just restarted. A mark of progress now has a value, which earlier releases ignore.
