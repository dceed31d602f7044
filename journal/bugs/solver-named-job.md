# A second `Solver` of one job was refused, or hung

**Found by** a model testing the solver, and one checking a record of clients' requests.

| Showed as | Cause | Fix |
|---|---|---|
| A script that was run again with `id=` got `Refused` at its first new load | Each `Solver` numbered its calls from 1 | It passes over numbers that other bytes have taken |
| With two such objects, a call hung | One had held the job, and the other did not know | Those of one job and `Cluster` share their lock and that knowledge |
| A script that died after its solver gave way hung when it was run again | Only the dead script knew of the hold | The first `Solver` of a job that is held resumes it |
| An idle solver kept a job queued for ever | A `hold` that failed counted as done | It is tried again |

**Tests.** `test_solvers_of_one_named_job_take_turns_though_it_gives_way`, `test_a_named_job_goes_on_though_the_script_that_held_it_has_died` and `test_a_hold_that_failed_is_tried_again`.

**Cost.** The first new load is offered once for each earlier call.
