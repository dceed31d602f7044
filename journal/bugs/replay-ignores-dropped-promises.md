# A replay did not compare dropped promises

**Found by** a model testing checkpoints and the store.

**How it showed.** A coroutine read the clock, and by it dropped a promise or set it. After a kill the result said "producer delivered, reader got nothing".

**Cause.** Readers see the error of a dropped promise, but it was not in the hash of a task's effects. Nor were the labels and source lines that errors quote.

**Fix.** All three are hashed. The promises that one segment drops count in any order. Another label or line only sends the job to its root. The first fix failed it, though labels from a counter had worked before.

**Test.** `SecondRun.MustDropItsPromisesAsTheFirstDid`, in tests/sim.

**Cost.** One more mix for each spawn or promise of a task whose effects are hashed.
