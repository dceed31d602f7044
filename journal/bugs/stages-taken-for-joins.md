# Stages with a second input were taken for a reduction's joins

**Found by** a model that reviewed [reduction-of-large-terms](reduction-of-large-terms.md). 200 stages each read a block of 1 MiB and 4 KiB of weights, and their outputs were read backwards. They ran out of 64 MiB, and had not at a03ecd0.

**Cause.** The stall breaker stopped following readers at the first that had any notable input of its own. So it never saw which stage's output was wanted, and ran them in the order of spawning.

**Fix.** That input must be as large as the task's predicted output, so that running the task frees as much as it takes. An eighth will do if its output goes to a task of its own kind, or to none on this machine.

**Tried first.** The size alone. A kind's prediction is its largest output, so most joins of a tree with uneven terms no longer counted.

| Out of memory, on the simulator | Before | Size alone | Fix |
|---|---|---|---|
| Stages with weights of 4 to 600 KiB, in 8 shapes | 32 of 32 | 0 | 0 |
| A reduction on six machines, with terms that vary by 20% or 70%, in 6 shapes | 2 of 288 | 44 | 2 |

**Test.** `Order.TheBlockThatIsNeededIsFoundThroughStagesWithASecondInput`.

**Left** until [eviction](../memory/eviction.md). If held tasks make both of a stage's inputs, neither lets it run, so all stages tie. That fails at a03ecd0 too.
To look past a reader that cannot run would bring back the long runs that broke reductions. A second input of an eighth of the output or more still hides a reader on another machine.
