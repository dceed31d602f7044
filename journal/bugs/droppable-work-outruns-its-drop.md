# Droppable work outran its drop, if its own spawns were droppable too

**Found by** a model testing the programming model.

**How it showed.** A search that should take a fraction of a second was still running after 20 s and 690,000 tasks.

**Cause.** Each step had a new scope, and a drop went down one level at each sweep. A step took 50 µs, and a sweep comes each millisecond.

**Fix.** The sweeper follows a drop through all the levels in its domain at once, and a task in a dropped scope makes no new one.

**Test.** `StepsThatAreDroppableThemselvesDoNotOutrunTheDrop`, in tests/sim/dropping_test.cpp.

**Cost.** Up to as much again as the sweeps take, while inner scopes are being dropped.

## Between machines

A drop still took a sweep for each change of machine. A task now has handles on the four outermost scopes around its own, so it learns of their drops at once. That costs up to four more handles in each such task of a job on several machines, and a recursion of tiny droppable tasks takes about three times as long.
The test is `StepsThatChangeMachinesDoNotOutrunTheDrop`.

## Inside four other scopes

An endless chain could still outrun the drop of a scope that lay inside four others, and to carry them all would take quadratic time.
So a fifth is now carried with a chance of 1/4 at each level, a sixth with 1/16, and so on, by the hash of its address. Below any scope there is then one that all deeper tasks know, and the drop need only get that far.
At a depth of 1,000 that costs about five more handles. The test is `NorDoTheyInsideManyOtherTrials`, at depths of 4 and 30.

## Still open

A model testing that fix found both, on real clusters. 0.3.0 has them too. The causes are read from the code, and no fix was tried, since each needs another way to pass a drop on.

| What happens | Cause | Test |
|---|---|---|
| After 1,000 needed droppable steps, dropping an endless trial that changes machines took 5 s. After 30,000 it was not done in 150 s. | The next scope that all deeper tasks know is a few times the depth away, and the drop takes a hop for each gate on the way | `DISABLED_NorAfterVeryManyDroppableOnes` |
| A lazy list whose droppable elements change machines made over 30,000 of them for 50 that were read, while its job had other work | A finished element's scope is kept, so only frees chase the front. Each waits 20 ms or more, and a step takes under one. | `DISABLED_NorDoesALazyListThatChangesMachines` |

The first passes if the needed steps are not marked, and the second if the elements have no place.
