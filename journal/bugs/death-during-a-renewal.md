# One death stalled a catalog that was being cleared of old variables

- **Found by** a model testing the operator's tools. It came with the fix that ends an era of etcd after such a job's deletion.
- **Showed as** two of three machines waiting for the third, which had died as it was sealed.
- **Cause.** A handover needs every voter, since a restarted one's disk may be old. Here none had restarted.
- **Fix.** The machine that began it remembers each voter's process. It goes on without one voter if all the others are still those processes, and checks that again after it has read their copies.
- **Tests.** `test_a_death_while_a_working_era_is_ended_stops_nothing` and `test_the_dead_one_is_waited_for_if_another_has_restarted` in tests/catalog/test_moving.py.
- **Cost.** None.
- **Left.** If the machine that began it died, the others waited for it. That was [mended later](death-of-the-renewer.md).

## A former holder kept the variables

- **Found by** reading the code behind a known issue, which said that they stay until all holders are up.
- **Cause.** The others do clear theirs without a holder that is down. But if another machine had taken its place, it came back as no holder, and nothing ever replaced its copy.
- **Fix.** Such a machine deletes a copy of an era that was to be ended, once it has heard every holder of a later one serve.
- **Test.** `test_a_holder_that_was_replaced_clears_those_variables_when_it_returns` in tests/releases/test_releases.py.
