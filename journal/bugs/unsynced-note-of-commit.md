# A power cut lost every checkpoint of `--resume`

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** empty `committed` files, and a job that began at its root.
- **Cause.** The note was renamed into place and never synced. Nor were the parts that a resumed run took over, before it removed earlier runs.
- **Fix.** Both are synced.
- **Test.** None of its own: it takes a volume that can be shut down.
- **Cost.** One synced write for each commit on each machine.
