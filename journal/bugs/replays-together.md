# Replays ran side by side, outside the budget

**Found by** a model testing the core, from a lead of one testing recovery.

**How it showed.** Four coroutines had each used 60 MiB for a while, in turn, under 128 MiB. Their replays took 247 MiB, or sent the job to its root.

**Cause.** Nothing held a replay's allocations back.

**Fix.** Once an eighth of the budget is in use, a replay needs the domain's one *turn* to allocate 4 KiB or more, or to read such a block, and keeps it to its end.
Waiting only when memory is short would not do: several replays that each held half of what they need would wait for each other.

**Test.** `tests/restores`, `test_coroutines_whose_temporaries_took_turns`.

**Cost.** In a domain that is that full, such replays no longer run in parallel.

**Left.** Replays do not follow the first run's order, so one coroutine's temporary may meet what another came to hold only later.
