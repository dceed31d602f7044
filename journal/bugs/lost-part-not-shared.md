# What a lost machine held went to one survivor

**Found by** a model testing the core.

**How it showed.** Six machines of 128 MiB held 72 MiB each, and one was lost. A survivor reached 144 MiB, and the job waited for the lost one.

**Causes.** A part's size was the sum of its records, and no record says what a coroutine holds. And the tasks of a part that was shared out
were then all sent to the one heir of their place.

**Fix.** A part with coroutines counts as at least the domain's firm memory, less the values that are newer than the cut. The tasks of a part that is shared
out stay where they were loaded, and their children follow their places as before. The deal of shards also goes on from one space to the next.

**Tests.** `tests/restores`, `LossTest`.

**Cost.** Such tasks may run away from their inputs, even if they are pinned. The size is an estimate, which includes running tasks' temporaries.
