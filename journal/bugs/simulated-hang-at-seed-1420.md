# A simulated job seemed to hang with no task left

**Found by** CI, as it checked that a planted fault's seed passes without the fault. At 20504b2, `troth-sim random --seed 1420` reported a hang in its third attempt.
Later changes only hid it: at 70e87cf, seeds 103051, 105520, 118090 and 119091 do the same.

**Cause.** A trace of the waves showed that the job had ended, with the right result. The simulator then waits for every timer to run out before it looks for leaks.
One machine ended near its producers' level, and so still withheld a claim for credit. The timer of [held-for-ever](held-for-ever.md) went on for that claim, and the wait was reported as a hang.
A real job's processes end with its result, so none could hang this way.

**Fix.** The last wave, which gathers the totals, stops that timer. The simulator's check is unchanged.

**Wrong guess.** The credit for small spawns, whose undoing had made the seed pass.

**Test.** `Standstill.EndsWithItsJobThoughCreditIsWithheld`.
