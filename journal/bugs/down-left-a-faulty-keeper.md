# `down` exited with 0 beside a keeper that still ran

Found by a model testing the operator's tools. A firewall dropped one machine's new connections. `down` did not reach it and succeeded, so a backup could follow beside a running keeper.

**Cause.** A machine with a fault is listed as `down` although it reports, and `down` counted only those that are `up`.

**Fix.** Only a machine that is down with no fault is taken to have stopped. Any other that was not reached fails the command, unless its host refuses the call.

**Test.** `test_so_it_does_for_one_that_reports_and_takes_no_calls`. **Cost.** A machine that is switched off while it has a fault, or a moment before `down`, makes the command exit with 1.
