# Damage to the structure of etcd's database could hide a write

**Found by** the project's own documents. The fix comes from earlier work that did not land.

**Cause.** A running etcd has an index in memory, misses the entry and stops. A restarted one builds its index from the damaged file, and no checksum of a value fails.

**Fix.** A handover reads every copy whose log is as new, all at once, and gives each key the state that most have. A lagging copy gets no vote, since a key that only it has may have been deleted since.
So such damage still goes unnoticed if no other log is as new.

**Test.** `tests/catalog/test_etcd.py`, `test_writes_that_one_database_hides_are_taken_from_the_others`.

**Cost.** A restart of the whole cluster reads up to five copies in place of one, side by side.
