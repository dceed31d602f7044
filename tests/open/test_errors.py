"""Open bugs in when a job ends with an error, and in which errors it reports."""

from harness import BIN, ClusterTest, eventually

MISHAPS = BIN.parent / "tests" / "mishaps"


class ErrorTest(ClusterTest):
    def test_an_unread_error_is_shown_after_thousands_were_caught_on_another_machine(self) -> None:
        self.up(2)
        job = self.troth("submit", "--", MISHAPS, "catch_elsewhere", self.release_file).strip()
        unread = self.wait(job)["unread_errors"]
        shown = ["the unread one" in text for text in unread["first"]]
        self.assertEqual((unread["count"], shown), (1, [True]), "the unread error is not the one shown")

    def test_a_job_that_is_bound_to_fail_does_not_wait_for_its_other_tasks(self) -> None:
        self.troth("up", "--workers", 2)
        job = self.troth("submit", "--", MISHAPS, "drop_a_promise", self.release_file).strip()
        eventually("it has begun", self.release_file.with_name(f"{self.release_file.name}.held").exists)
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 5)
        self.assertEqual(self.job(job)["state"], "failed", "the doomed job runs on")
