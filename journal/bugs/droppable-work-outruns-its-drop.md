# Droppable work outran its drop, if its own spawns were droppable too

**Found by** a model testing the programming model.

**How it showed.** A search that should take a fraction of a second was still running after 20 s and 690,000 tasks.

**Cause.** Each step had a new scope, and a drop went down one level at each sweep. A step took 50 µs, and a sweep comes each millisecond.

**Fix.** The sweeper follows a drop through all the levels in its domain at once, and a task in a dropped scope makes no new one.

**Test.** `StepsThatAreDroppableThemselvesDoNotOutrunTheDrop`, in tests/sim/dropping_test.cpp.

**Cost.** Up to as much again as the sweeps take, while inner scopes are being dropped.

**Open.** A drop still takes a sweep for each change of machine, so an endless chain that changes machines more often can outrun it.
