# A group that ended during its trunk's final cut ran again

- **Found by** a model testing the core, with an urgent job and no fault.
- **Showed as** 400 steps for 200. A model testing upgrades saw the same when a job that 0.3.0 had held was resumed on one machine.
- **Cause.** An attempt on one machine had groups only if the record showed some out. A result that was given after the cut is neither out nor saved, and 0.3.0 never recorded that count.
  Where the root moved, the group's machine still believed that its result had been fetched, and so could leave for another job.
- **Fix.** A job keeps its groups on any number of machines until it has saved their results. A paused trunk is given no result. One that was never given counts as unfetched again once the root is elsewhere.
- **Test.** `test_a_job_that_is_left_one_machine_keeps_the_results_that_its_checkpoint_lacks` and `test_a_result_that_comes_during_a_final_cut_reaches_the_next_dispatcher`. Neither times an urgent job between the root's move and the fetch.
- **Cost.** A result waits for as long as the trunk is paused.
- **A mistake in the first fix.** A hold that came during such a pause stopped the job without the result, which then went with the root's machine. The pause now ends for a moment first. So does one for `retire`, up to three times, since the group's machine may have to leave too. The test is `test_a_hold_saves_a_result_that_came_during_an_earlier_final_cut`.
- **Another,** which a model testing that fix found. Any job that had ever had groups kept forming them on one machine, where their checkpoints have no second copy. The test is `test_a_job_that_is_left_one_machine_between_rounds_forms_no_more_groups`.
- **Not chosen.** A machine could stay until the trunk has saved its result. But the trunk cuts after its groups have left, and a trunk that has the result never tells a new dispatcher so. Either would make an urgent job wait out 30 s.
- **Left.** A result is on no disk that outlasts its keeper. So one that waits for the next attempt is lost at `troth down`, or if that attempt has neither its machine nor the same root.
