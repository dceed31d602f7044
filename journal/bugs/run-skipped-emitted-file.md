# `troth run` skipped a file after its catalog was rebuilt

- **Found by** a model checking clients' records against the promises.
- **Showed as** exit status 0 with one of two files in `--out`.
- **Cause.** It went on from a position, and the rebuilt catalog listed the files in another order.
- **Fix.** It knows files by name and checksum, and lists them all again once the job has ended. An interrupted run does so too.
- **Test.** None of its own: it takes three hosts, a pause and two lost sessions.
- **Cost.** One more request for each 1,000 files.
