# Files that were set aside were counted unchecked, or not at all

**Found by** models testing upkeep and suspected bugs. `retire` or `forget` lost a done result in three ways, and a confirmed message took other bytes in silence.

**Causes.**

- A damaged copy was listed by its name and first line, so it was never mended, and counted.
- `retire` waited only 2 s for machines to say what they keep. Answers were noted only once all had come, so one slow disk hid the others.
- A done result and letters were not set aside if a restored catalog had their job as unfinished.

**Fix.** A keeper says how each stray last read, and a damaged one is mended. Whatever concerns a leaving machine is checked by a replicator, as other files are. Machines are asked apart, and none goes until all that are up have answered.
The result and letters of a listed job are set aside too. A new coordinator takes no message until it has heard every machine that is up, or for 15 s.
At first that wait had no end, and a machine whose disk refused a note gave no list. One full disk would so have stopped every `send`.

**Tests.** `StrayTest`, `LossTest.test_unheard` and `LossTest.test_forget`.

**Cost.** After a change of coordinator, `send` waits for the slowest machine's first answer.
