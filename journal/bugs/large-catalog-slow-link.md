# A large catalog could never be moved over a slow link

**Found by** a model reading the code while it tested durability.

**Cause.** Each step of a handover had 10 or 30 s whatever it carried, and a new coordinator's listing 20 s. Every retry failed in the same way, with the old era already sealed.

**Fix.** Steps that carry the records get a further second for each 100 kB. The listing's limit doubles whenever it fails while the catalog answers; that part has no test.
A copy that etcd cannot read for lack of room is now told by trying to take the room, so that a quota or a lack of inodes is not counted against the copy; that has no test either.

**Test.** `tests/catalog/test_slow_link.py`.

**Cost.** A holder that falls silent in the middle of a large handover is waited for longer.
