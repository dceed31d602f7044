# A coroutine with one child at a time is held like a loop of spawns

**Open. Found by** a model reviewing the rules for held tasks.

**How it shows.** With 52 of 64 MiB live and 20,000 tasks waiting, a coroutine that awaits 20,000 children in turn stood still for all 20 s of another task's sleep. At e7665cb it took 8 ms.

**Likely cause.** `Reservation::pace_spawns` holds a task at each 1,024th spawn if there is no room for a batch, though this one's children have all ended.

**No fix was tried.** The likeliest is to hold it only if unfinished tasks have grown since its last batch, as is done for steps that spawn the next.

**Test.** `test_a_coroutine_with_one_child_at_a_time_is_not_held`, in tests/open.
