# A pause on another machine failed a job as out of memory

**Mended by [eviction](../memory/eviction.md). Found by** a model testing the core. Loops on all of one machine's workers made blocks of 4 MiB for readers on another. Stopping that node for 1.8 s failed the job, and so did readers that took 2.5 s. e7665cb fails too.

**Cause.** A small task was ready beside the loops and had no worker, so they went on to the limit. There they gave up after two seconds in which nothing was freed and nothing ran, but they looked only at their own domain.

**Tried.** In a job of several domains, such a loop stops a 64th below the limit and waits as it does for credit. Only the stall breaker, which sees the whole job, lets it go further or fails it.
The 64th is for what serving its values takes meanwhile, which would otherwise overdraw the budget.

**Test.** `Arrival.TheOnlyWorkersLoopWaitsForSlowReadersOnAnotherMachine`.

**Why it was undone.** A model that reviewed it saw plain loops on machines of one worker run out of memory in 17 of 18 runs, with no fault, and a loop that could not fit hang beside a poll.
The waiting machine seemed at rest while peers could still take its ready tasks.
