"""A final cut passes a running task, whose work is then lost."""

from harness import BIN, ClusterTest, eventually


class FinalCutTest(ClusterTest):
    def test_hold_keeps_a_running_tasks_work_or_says_that_it_did_not(self) -> None:
        self.up(2)
        program = (BIN.parent / "tests" / "laggards", "fickle", self.scratch, self.release_file)
        job = self.troth("submit", "--", *program).strip()
        eventually("the task runs", (self.scratch / "fickle").exists)
        self.await_checkpoint(job)
        self.troth("hold", job)
        reason = self.job(job)["history"][0]["ended_because"]
        self.assertIn("could not be saved", reason, "the task's work is lost without a word")
