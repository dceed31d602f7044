# An urgent job crashed the coordinator

**Found by** a model reviewing the keeper, and reproduced by one testing its leads. A young trunk on over 32 machines became small while its groups gave way.

**Cause.** `Job::follow` called `tend_crew`, which may stop the attempt, and then wrote to that attempt.

**Fix.** Handing out machines only reviews the crew. The trunk's width is judged in `advance`, so nothing that the queue calls stops a running attempt.

**Tests.** `test_young_trunk.py`. Its first form passed without the fix: groups that have reported no task stop at once, which left no window.

**Cost.** The trunk may narrow one look later.
