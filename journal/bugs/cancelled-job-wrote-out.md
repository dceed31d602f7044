# A cancelled job's files replaced a later job's in `--out`

- **Found by** a model reviewing the keeper, and three that tested clients, peers and recorded histories.
- **Showed as** a done job whose files turned into the cancelled job's some seconds later, with no fault.
- **Cause.** The job's end only forgot the delivery. The writer never asked whether it was still wanted.
- **Fix.** [A lease, and drafts that can be taken away](../storage/fencing-late-requests.md). The end is recorded only once no try can write.
- **Test.** tests/cluster/fences/test_deliveries.py holds the writer inside `mkdir` and inside `rename`, until the next job is done.
- **Cost.** One more catalog write for such a job, and a read each second while it writes. If a writer does not answer, the end waits 5 s.
- **A mistake in the first fix.** A job was marked done and then waited for a dead writer's lease, so its holders could die before the record was written. A model testing the fix found that. The wait now comes first.
- **Left.** If no machine can reach the folder, a cancelled job stays `running`, with no machines, until one can. In a folder that no other machine sees, a writer that is paused inside one `rename` can still finish that one.
