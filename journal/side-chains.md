# The main job's side chains

**The problem.** Half of `tidewell`'s [last chain](last-chain.md) is side chains on the second tier. These questions were written before machines were borrowed.

1. In that trace the chain is nearly always on a second-tier machine whose workers are all busy, and even tiny values take 10 to 30 ms to reach it. Is that its cores, its bytes or Troth? Does it end when a core is left free, or when far work is kept apart?
2. Do the side chains shrink when large blocks begin their solves and products on a guess, and when split blocks stay on one machine?
3. What does the shipped code take beside 4e8ca06, StarPU and the tight executor?

The simulator cannot answer the first two: at the sizes that it can hold, its chain is the pivots'.
