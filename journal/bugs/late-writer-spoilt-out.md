# A writer that had fallen silent could spoil `--out`

- **Found by** a model testing the guard against NFS clients that write whole pages.
- **Showed as** a done job whose file changed afterwards, under a library that stands in for such a client.
- **Cause.** When a segment's holder stopped answering, the other filled the same drafts. The first still had them open.
- **Fix.** That try fails. The next has new drafts and one writer.
- **Test.** tests/cluster/account/test_stale_pages.py, which also shows that reading back finds bytes that were undone. No real NFS was at hand.
- **Cost.** After such a fault one machine writes everything.
- **No bug.** A folder that is not shared gets the files on the machine that the report names, and the cluster keeps its own two copies.
