# One changed revision in a running member lost every later job

- **Found by** a model reading the code, and then shown on a cluster.
- **Showed as** "there is no job" after `down` and `up`, for a job that was done after one bit had changed in the database of the coordinator's own member.
- **Cause.** A checksum cannot cover a revision, which etcd chooses later. The coordinator read the wrong one and made it its condition, so its writes succeeded on that member alone.
- **Fix.** Unless a write succeeded on the condition of the same store's last write, its outcome is read from a second member, and from a third if they differ. Each member compares its revisions with the others' when it reads its records, and leaves if it is outvoted. A revision from the future counts as damage.
- **Test.** tests/catalog/test_databases.py, `WhileRunning`.
- **Weighed.** Confirming every write would double the round trips of a coordinator. etcd's own check raises an alarm that stops all members.
- **Cost.** One more read for an election or a conflict, and a list of keys from two members every 30 s.
- **Left.** Reads were [mended later](old-records-from-one-member.md). A catalog of two members that differ waits for a restart. A site's etcd is not checked.
