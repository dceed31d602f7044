# The waves of a stall were taken for growing live data

**Found by** the model that fixed [held-for-ever](held-for-ever.md), when the case `unplaced` of `budget_Pushed` failed in 2 of 48 runs on overloaded cores. e7665cb failed 0 of 32.
A model reviewing the rules for held tasks met it too: 20,000 values of 3,000 bytes, for a slow consumer on another machine, ran out of 64 MiB in 2 of 9 runs.

**Cause.** A trace of each stall showed the heap growing by exactly 32,256 bytes: the question of the `offer` wave, 10 KiB for each of three peers. The housekeeper allocates it, and the progress thread frees it when its receipt comes.
That thread's cache counts as used, and was never trimmed. So every stall was a new high, and every eighth raised the producers' level. Values that were not needed yet took each raise, until the one that was needed no longer fitted.
Load mattered only because it decides whether the job stalls while hundreds of promises are awaited from other machines.

**Fix.** A polling thread that is no worker trims its cache while its domain is short of memory, and domains that are not short are left out of the sum.
A high must also exceed the last by an eighth of what the forced task was to take. [swinging-sizes](swinging-sizes.md) bounds what a raise can cost.

That left the small values flowing one at each stall. The Placer ranks a kind's tasks until it has timed one, and gives brief ones priority 0 from then on. So the first thousand producers of a loop were resumed after all the others.
A held task is now ordered as if it had just been spawned.

**Wrong guess.** Counting only highs of 4 KiB or more. 11 of 117 still failed, since the growth was eight times that.

**Tests.** `Order.TheWavesOfAStallAreNotTakenForLiveData` and `Order.SmallValuesFlowToASlowConsumerOnAnotherMachine`. With four jobs on four cores, `unplaced` failed 2 of 24 before and 0 of 100 after.

**Cost.** Near the budget, the progress thread goes to the shared heap more often.
