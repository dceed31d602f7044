# Damage to the structure of etcd's database could hide a write

**Found by** the project's own documents. The fix comes from earlier work that did not land.

**Cause.** A running etcd has an index in memory, misses the entry and stops. A restarted one builds its index from the damaged file, and no checksum of a value fails.

**Fix.** A handover reads every copy whose log is as new, all at once, and gives each key the state that most have. A lagging copy gets no vote, since a key that only it has may have been deleted since.

**Test.** `tests/catalog/test_etcd.py`, `test_writes_that_one_database_hides_are_taken_from_the_others`.

**Cost.** A restart of the whole cluster reads up to five copies in place of one, side by side.

## With no sound copy to compare

That left a write hidden if every database whose log was as new hid it, which one damaged disk does when the other logs lag.

**Fix.** Before etcd opens a stopped member's database, the keeper walks it. Pages must have their own numbers and no gaps, branches their children's first keys, revisions since the last compaction
must be consecutive, and each deletion must be of a key that is there. If not, or if etcd cannot open the file, it replays the log into an empty database. If the log no longer begins at the start, as after about 128 MB of writes, the copy counts as damaged.

**Weighed.** A digest of all records, written in each transaction, was the earlier plan. It misses the case at hand: a last page that loses its later entries takes their digests with them, and shows a consistent earlier state.
It would also make all writers conflict, and cover nothing that earlier versions stored.

**Tests.** `test_a_write_that_every_database_hides_is_taken_from_the_log`, and the one after it.

**Cost.** Each copy's database is read once more at a handover. No format changes.

## Damage that leaves the file well formed

**Found by** a model reviewing that fix.

**Cause.** Only the latest value of each key was checked. A write whose key had become that of a later one was so hidden, and a deletion has no checksum at all. Nothing covered a revision, or a last page from an earlier time.

**Fix.** The walk checks each write's revision, and its checksum if another change has its key. Each deletion must be in the logged transaction that has the same receipt.
And no entry that the database claims to have applied may have conditions that still hold, since every write changes its receipt. These need only the end of the log.

**Weighed.** Always replaying the log would cover only eras of under 128 MB of writes, and slow every restart.

**Tests.** tests/catalog/test_databases.py. Of 337 sound databases, taken during random writes, compactions and replacements, it condemned none.

**Cost.** Each copy's log is read once more at a handover. A damaged value that is already superseded now makes its copy suspect too.

**Left.** A whole page from an earlier time, among changes that are over a minute old, is found only by comparing copies.
