# One flipped bit in an evicted block spoilt both copies of every later checkpoint

**Found by** a model testing the store.

**How it showed.** A job of 7 s made 11 to 109 attempts in 70 s, and did not end.

**Cause.** A checkpoint took the evicted file by a link, unread. Its copy got the damage too, and the commit deleted the sound checkpoint.

**Fix.** A checkpoint checks each evicted file and each history's file as it takes them. A damaged one ends the attempt or fails the checkpoint, and the last sound one stays.

**Test.** `Eviction.NoCheckpointTakesADamagedFile`, in tests/sim.

**Cost.** Each such file is read and hashed once more, in the background.
