# The inputs of a job that the catalog had lost went with their machines, or with a namesake

- **Found by** a model testing the operator's tools.
- **Showed as** an `unfinished` entry that vanished when its two machines were retired, or when a later job of that id was deleted.
- **Cause.** Only results and annexes were copied and had rows in the account. And every earlier life of a deleted id counted as deleted.
- **Fix.** The program and inputs are copied, counted and noted in the inventory, unless the job was done. An earlier life counts as deleted only if the catalog may have forgotten its deletion.
- **A tester then found** that copies were tracked by hash alone, though two jobs may share a program. They now go by job and hash.
- **Left.** A file that a later job of that id has too is one file, and goes with that job.
- **Test.** `UnfinishedTest` in tests/cluster/account/test_unheard.py.
- **Cost.** Those files are copied again when a holder is lost.
