# A keeper killed while the catalog moved left the cluster waiting for an operator

**Found by** a model testing durability.

**Cause.** The old voters are given the new era first. The next handover counted the newcomers that never got it as emptied disks.

**Fix.** A machine without a copy writes down each seat that it offers, and deletes that note before it serves from one. So the note is positive evidence that the seat was never used, which a wiped disk cannot give.
Excusing every newcomer of an era that the old voters never saw open was rejected: three newcomers of five are a quorum by themselves.

**Test.** `tests/catalog/test_moving.py`, `test_a_move_that_never_reached_the_newcomers_needs_no_operator`.

**Cost.** One more synced file on each newcomer.
