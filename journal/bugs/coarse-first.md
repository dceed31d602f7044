# Priorities made a recursion go breadth first and run out of memory

**Found by** a model testing reports and hints. Without the hints the job ended.

**Cause.** Nothing overrode a priority when unfinished tasks filled the budget.

**Fix.** While they take an eighth of it and half is in use, no task is less urgent than its parent. Among equals the newest runs first.

**Test.** `Order.PrioritiesDoNotUnfoldARecursionPastTheBudget`.

**Cost.** Priorities are followed less in that state.
