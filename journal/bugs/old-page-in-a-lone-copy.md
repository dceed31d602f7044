# An old page hid a record when no other copy could outvote it

- **Found by** the project's own documents, as what [an earlier fix](old-page-beside-laggards.md) had left.
- **Showed as** a confirmed record that was gone after a restart, with no error.
- **Cause.** A page from an earlier time passes every checksum. Only other copies showed it, and those may be lost, far behind or damaged alike.
- **Fix.** The coordinator stores a sum of all records with each write, as it did in a site's etcd. A stopped member whose records do not add up is replayed from its log, if that is whole.
  Failing that, a copy that adds up is taken. If there is none, the catalog waits and says that a record is damaged, and `forget` goes on as from any known loss.
- **Care.** A false sum would stall a sound catalog. A handover may change records under a running coordinator, so it drops the sum, and the coordinator reads all records again before its first write in the new era.
  A late write of a deposed coordinator is not counted.
- **Tests.** `test_an_old_page_that_no_copy_outvotes_is_mended_from_the_log`, and the two after it, in tests/catalog/test_databases.py.
- **Cost.** One more key in each write to the keepers' etcd, a key and 8 bytes for each record in the coordinator's memory, and that reading. A site's sum no longer hashes a record's old value.
- **Left.** Zeros in place of a log's last writes are what a crash leaves, and [cannot be told from one](../storage/catalog-limits.md).
