# A job failed for a file that an absent machine had

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md): twice in 357,000 seeds for a message, and once later for the program.
- **Cause.** A catalog that has gone back names the holders of its time. Those had lost the file, and the machine that had it was down. A message was then given up at once. Inputs did wait, but not for a machine that had been dropped from the list as replaced. And a verdict of loss stood until the next try had ended, although a machine had come up.
- **Fix.** A job that may have a lost past waits for a machine that has lately gone down, for its letters too. No dead machine is dropped while it waits so for its inputs. A verdict lapses with any change of the roster.
- **Not mended.** A machine that joined after the snapshot is not in the catalog, so nobody waits for it. One seed showed this.
- **Test.** `coordinator_seeds` has such runs only rarely.
