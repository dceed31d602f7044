"""Droppable work that nobody needs, and that keeps its job from ending."""

from bugs import TRIGGER, BugTest


class DroppingTest(BugTest):
    def assert_ends(self, case: str, machines: int, workers: int) -> None:
        self.troth("up", "--machines", machines, "--nodes", 1, "--workers", workers, "--memory", "512M")
        job = self.launch("endless_trials", case, int(TRIGGER))
        self.assertEqual(self.assert_done_within(job, 30_000, "tasks", "the trials run on")["result"], "200")

    def test_a_trial_whose_future_leaves_a_group_is_dropped(self) -> None:
        self.assert_ends("out_of_group", machines=2, workers=2)

    def test_a_trial_whose_future_enters_a_group_is_dropped(self) -> None:
        self.assert_ends("into_group", machines=2, workers=2)

    def test_a_trial_whose_droppable_steps_change_machines_is_dropped(self) -> None:
        self.assert_ends("hopping", machines=2, workers=2)
