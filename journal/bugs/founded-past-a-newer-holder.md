# Old holders went on in silence, though a newer one was intact

- **Found by** a model checking histories of requests.
- **Showed as** "there is no job", after the first three holders had been restored from backups, and a machine that had become a holder since started five seconds after them.
- **Cause.** The three cannot know of the fourth, and founded a new era. The fourth then yielded to the higher number.
- **Fix.** An era names the layouts that it and the last few came from. A holder with a later revision of one of those keeps its copy, and the catalog answers nothing while that machine is up. `status` names both ways on.
- **Test.** tests/catalog/test_etcd.py, the two that call `found_past_a_newer_holder`.
- **Tried.** At first the new era was treated as a rival, as after `forget`. Rivals are told apart by their override, which this one lacks, so the holder refused its own requests too.
- **Cost.** Layouts gain a field. The operator must choose, since both sides may have confirmed writes.
- **Left.** Until that holder returns, the others answer without its writes, as they do when every disk has gone back. A catalog in files has no revisions, so there the higher era still wins.
