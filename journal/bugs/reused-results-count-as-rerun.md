# The tasks of a group count as rerun although its result is reused

- **Found by** a model testing the moves of groups.
- **Shows as** a `tasks_rerun` of 602 where no task ran twice, after the root's machine was killed. 0.3.0 does the same.
- **Cause.** A trunk adds a group's tasks to its own when it takes the result. If it then goes back to an earlier checkpoint, they count as lost, although a keeper gives it that result again.
- **Still open.** No fix was tried.
- **Test.** tests/open/test_neglected_groups.py, `test_the_tasks_of_a_group_whose_result_is_given_again_do_not_count_as_rerun`.
