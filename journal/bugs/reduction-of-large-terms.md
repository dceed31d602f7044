# A reduction of large terms ran out of memory on several machines

**Found by** a model testing the core, with no fault. A `parallel_reduce` of 2,000 terms of 2.5 MiB failed 4 of 4 on six machines of 64 MiB. e7665cb passed 4 of 4.

**Causes.** Two earlier fixes.

- With [no-wait-for-credit](no-wait-for-credit.md), a result for another home asked for credit through the call that spawns use, which also marks the task's kind as one that sends arguments. From then on every join and leaf counted as a producer for another machine. So joins that would have freed two values were held, one stall each.
- With [two-stages](two-stages.md), the stall breaker preferred the longest run of readers. In a tree those are scattered, and end at the few homes near its top.

**Fix.** Only a spawn marks its kind. The breaker follows a run only up to the first reader that already has a notable input of its own, so priorities order a reduction again.

| On the simulator | Out of memory | Time |
|---|---|---|
| e7665cb | 2 of 144 | 0.5 to 1.4 s |
| Before | 5 of 12 | 5 to 13 s |
| Only spawns mark | 7 of 48 | 0.4 to 1.5 s |
| Both | 1 of 96 | |

**Tried first, with no gain.** Ranking a join first if it frees its size. Keeping room for twelve values at each raise. Choosing the smallest local subtree whose end frees a value, which failed since subtrees span machines.

**Test.** `Order.AReductionOfLargeTermsFitsOnSeveralMachines`.

**Cost.** A pipeline whose stages each have a large second input of their own is followed for one stage only, as at e7665cb. [stages-taken-for-joins](stages-taken-for-joins.md) narrowed that.

**Left** until [eviction](../memory/eviction.md). Several workers fill 3/4 of the budget with partial sums from all over the tree, and the last quarter may hold fewer terms than the tree has levels.
With terms of a 26th of the budget, one machine of eight workers fails 12 of 12 on the simulator, as at e7665cb. The one seed above is of this kind too.
