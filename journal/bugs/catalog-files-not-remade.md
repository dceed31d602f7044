# A damaged file of the catalog was never written again

**Found by** a model testing durability; the lone machine's case was in the project's last note.

**How it showed.** One bit changed in a mirror's `records`, nothing noticed, and the loss of the other disk lost the cluster. On one machine that bit alone stopped the cluster for good.

**Cause.** The scrubber read only etcd. A file was written only when a record changed, and sealing threw away the sound table in memory. A deleted log counted as undamaged, and a member without its folder as a log at position 0.

**Fix.** Every holder reads its file about once a second, or a hundredth of the time, and before it is sealed, and writes it again from memory. A lone holder keeps a second file. A log that is gone or has shrunk gets its member replaced,
and at a restart such a disk counts as empty. The second file comes from earlier work that did not land; it is now removed before a shared copy is saved and not after, so that a crash cannot leave it to stand in for one.

**Tests.** `tests/catalog/test_upkeep.py`; `tests/catalog/test_files.py`, `test_either_file_may_be_damaged_or_lost_and_is_mended`.

**Cost.** On one machine each write is synced twice.
