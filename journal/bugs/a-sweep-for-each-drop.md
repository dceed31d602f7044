# Dropping N waiting tasks took N sweeps of N tasks

**Found by** a model testing the extremes.

**How it showed.** Of 200,000 droppable readers of one message, under 2,500 had gone after 75 s.

**Cause.** Only a promise's newest waiter can leave its list, and a sweep meets tasks in the order of a hash. In a chain, each drop likewise frees only the next.

**Fix.** After a sweep that drops something, the Sweeper indexes the watched tasks by scope, result and waiter, and follows each drop to those that it frees. The job above takes 2 s. Unlinking from the middle of the list was not tried, since setters walk it with no lock.

**Test.** `Growth.AChainOfWaitingTasksIsDroppedInFewSweeps` and `AndSoAreTheReadersOfOnePromise`.

**Still open.** A chain of coroutines, or one that changes machines, leaves the Sweeper's thread at each link, and still takes a sweep for each. The index would have to be kept, and be told of releases and dropped scopes.

**Cost.** The index takes about 100 bytes a watched task, outside the budget. One that drops little is not made again for 16 sweeps.
