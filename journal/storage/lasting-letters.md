# Letters that outlive a cluster

Under `run --resume` a job spans several clusters, and each of its messages and emitted files must keep one value through them all.

- **Leaving.** The coordinator's mail desk writes each letter to `--checkpoint-dir` after the catalog has it, and tells nobody of it until then. Senders, tasks and readers all ask that desk, so it is the one place.
- **Inheriting.** The next run submits its job held, posts the letters as any client would, and then lets it go. From there on the usual mailbox refuses second values, counts the files and hands them out. The second start for a standard input uses the same steps.

At first the desk also left such letters out of its count. A new coordinator has yet to see that any was left, so a result made then listed none.

| Weighed, and not built | Why not |
|---|---|
| Have the command compare new files with the envelopes | Other readers would see the second value first, and the job would not fail |
| Have `send` write the envelope | It may not see the folder, and a task may read the message before it has |
| Put the letters in the submission | There may be 100,000 |
