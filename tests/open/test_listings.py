"""What `troth jobs`, `status` and `why` print."""

from bugs import TRIGGER, BugTest


class ListingTest(BugTest):
    def test_why_names_the_task_that_holds_up_a_group(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, marked=TRIGGER, gate_within=True)
        self.await_steps(2)
        self.assertRegex(self.troth("why", job), r"\bgate\b", "it does not look inside")
