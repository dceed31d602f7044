# Replays ran side by side, outside the budget

**Found by** a model testing the core, from a lead of one testing recovery.

**How it showed.** Four coroutines had each used 60 MiB for a while, in turn, under 128 MiB. Their replays took 247 MiB, or sent the job to its root.

**Cause.** Nothing held a replay's allocations back.

**Fix.** A history sums the allocations and the values of 4 KiB or more that its coroutine has taken, and the checkpoint keeps that sum. A replay reserves it before it starts,
and waits while that would pass 3/4 of the budget, unless no other has reserved any. Once it has started it never waits.

**What failed.** Waiting only when memory is short: several replays that each held half of what they need would wait for each other.
So the first fix had a replay wait for the domain's one *turn* at its first such allocation, and keep it to its end. A model testing the core hung that with one kill, at 45 of 256 MiB:
a replay waited for the turn while it held a mutex of the program's, which the turn's holder wanted. A time limit on that wait would have let slow replays overlap again.

**Tests.** `tests/restores`: `test_coroutines_whose_temporaries_took_turns` and `test_coroutines_that_allocate_under_a_lock`.

**Cost.** Eight bytes in a coroutine's record. The sum overstates what a coroutine holds at once, so those that have each taken most of the budget over their lives are replayed one at a time.

**Left.** Replays do not follow the first run's order, so one coroutine's temporary may meet what another came to hold only later.
