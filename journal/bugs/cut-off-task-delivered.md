# A Slurm task that was cut off took itself for the first

- **Found by** a model checking clients' records against the promises.
- **Showed as** an emitted file that was written three times.
- **Cause.** It believed a status from a keeper with no coordinator, in which no machine is up.
- **Fix.** It goes on waiting until a coordinator with a catalog says so. One that has rightly taken over still waits for a living first task to start the job again with its standard input.
- **Test.** None of its own: it takes five nodes and a cut of 15 s.
- **Cost.** None.
