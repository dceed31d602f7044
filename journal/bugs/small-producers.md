# Producers of values under 4 KiB were never held back

**Found by** the models that built the budget, and then admitted in the manual. 20,000 tasks of 3 KiB each, which a chain would have freed, failed in 32 MiB.

**Cause.** Only allocations of 4 KiB or more taught the budget what a kind of task writes.

**Fix.** A value of 256 bytes or more does too, when it is set or returned. Tasks of such a kind ask for room once half of the budget is in use. A smaller value is less than the task that its end frees.

**Test.** `Order.ProducersOfSmallValuesAreHeldBackToo`.

**Cost.** A comparison for each value, and a few loads for each such task.
