# A large catalog could never be moved over a slow link

**Found by** a model reading the code while it tested durability.

**Cause.** Each step of a handover had 10 or 30 s whatever it carried, and a new coordinator's listing 20 s. Every retry failed in the same way, with the old era already sealed.

**Fix.** Steps that carry the records get a further second for each 100 kB. The listing's limit doubles whenever it fails while the catalog answers; that part has no test.
A copy that etcd cannot read for lack of room is now told by trying to take the room, so that a quota or a lack of inodes is not counted against the copy; that has no test either.

**Test.** `tests/catalog/test_slow_link.py`.

**Cost.** A holder that falls silent in the middle of a large handover is waited for longer.

## Nor could it open after a restart

**Found by** a model checking histories of requests: 2.4 MB on links of 20 Mbit/s were founded anew every 30 s.

**Cause.** Every founder wrote all the records, a megabyte at a time, and sent each write again after 200 ms. An era had 25 s to open, whatever its progress.

**Fix.** The first founder writes them, in smaller batches, and goes on where it stopped. Each batch gives the era more time. A try waits a further second for each 200 kB before it is repeated.

**Test.** `test_a_large_catalog_opens_after_a_restart`.

**Cost.** If the first founder runs and cannot write, a catalog of over 128 KiB opens 15 s later. A large write that is lost with etcd's leader is repeated later.
