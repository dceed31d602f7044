# A job was done on one machine, in a cluster that had another

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in one seed of 26,000.
- **Showed as** a result with both copies on one machine, while a second machine was down.
- **Cause.** A `retire` of that machine had been given up, and its lease still ran. A machine that is retiring and down did not count.
- **Fix.** A new file needs two machines until every other one has been let go.
- **Test.** `coordinator_seeds` has such runs only rarely.
