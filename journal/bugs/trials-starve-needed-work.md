# Endless trials starved the first one, and its reader

**Found by** a model testing the core.

**How it showed.** With 128 trials of which only the first converges, a job on two machines did not end.

**Cause.** What a long loop of tail calls spawns was ranked afresh, so the trials lost their order. And a task that was spawned after the trials was ranked behind them all.

**Fix.** Work in a scope keeps its rank, and a task's droppable children are counted apart from its others.

**Test.** `EndlessTrialsStarveNeitherTheFirstNorItsReader`, in tests/sim/dropping_test.cpp.

**Cost.** None was measured.
