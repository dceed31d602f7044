# A job that shrank to one machine dropped the work of its groups

- **Found by** the chaos tool, with competing jobs and no fault.
- **Showed as** every system going back to its first step.
- **Cause.** A job on one machine forms no groups. That rule also met a wide trunk that went on with one machine, whose groups had checkpoints.
- **Fix.** A job that has groups under way keeps them on any number of machines.
- **Test.** `test_a_wide_trunk_that_is_left_with_one_machine_keeps_its_groups`.
- **Cost.** None.
