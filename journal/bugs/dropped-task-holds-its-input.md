# A dropped task kept alive the droppable task that it was waiting for

**Found by** a model testing the programming model.

**How it showed.** A job never ended, although it held no future of its endless stage.

**Cause.** Only a scope's first task was watched, and only while it waited for its arguments. A child, a suspended coroutine or a forwarded result learnt of the drop only when its value came.

**Fix.** Every task of a scope is watched while it waits. The sweeper wakes a coroutine, so that its own worker destroys it.

**Test.** `ADroppedTaskLetsGoOfWhatItWaitsFor`, in tests/sim/dropping_test.cpp.

**Cost.** An entry in a locked table for each wait inside a scope.
