# Huge pages took a small budget over its limit

**Found by** CI: `test_live_data_may_nearly_fill_the_budget` once saw 78,987,264 bytes resident, against 77,594,624.

**Cause.** Its 59 MiB of values had 64 to 66 MiB of huge pages. Each end of the heap and of the table of cells takes a whole huge page, which nothing counts, and how many there are depends on where the kernel puts the mapping.
A checkpoint, which a loaded host gives the job time for, adds 1 MiB. With one every 20 ms, three runs of five failed.

**Fix.** A domain uses huge pages only if four of them fit in the 32nd by which resident memory may pass the budget, which is from 256 MiB up.

The search of the program for kernels that depend on the processor makes all of its code resident, which takes most of this margin unless it gives those pages back.

**Test.** That one, and `test_live_data_may_nearly_fill_the_budget_beside_checkpoints`.

**Cost.** More page faults under budgets of less than 256 MiB.
