# A member with a damaged revision answered reads with old records

- **Found by** the project's own documents.
- **Showed as** a wrong version. Worse, with one changed bit in a receipt's revision the member skipped a confirmed write, and then gave the old value and a deleted record.
- **Cause.** A read took one member's word, and no checksum can cover a revision.
- **Fix.** A second member must have the same keys and revisions. If they differ, the page is read again at a fixed revision until two agree.
- **Test.** tests/catalog/test_databases.py, `WhileRunning`.
- **Wrong guess.** The first design asked the second member at the first one's revision. A member that has skipped a write is right about that revision, so the second reads its own latest.
- **Cost.** One more round trip for each page, with keys only, and two if a write comes between.
- **What failed.** A model testing the fix cut a coordinator from all holders but one. It could write, so it stayed, but it could no longer read. A machine that hears only one holder now has that one read for it.
  With two members left, a listing that raced a new key waited until its deadline, since an answer for the shorter page was kept as a vote.
- **Left.** A site's etcd is not checked. Its endpoints may be one member or a balancer, so there is no second word to ask for. Its integrity is the site's, as its backups are.
