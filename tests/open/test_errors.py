"""Open bugs in when a job ends with an error, and in what it says of errors."""

from bugs import BUILT, TRIGGER
from harness import ClusterTest, eventually

MISHAPS = BUILT / "mishaps"


class ErrorTest(ClusterTest):
    def test_a_job_that_is_bound_to_fail_does_not_wait_for_its_other_tasks(self) -> None:
        self.troth("up", "--workers", 2)
        job = self.troth("submit", "--", MISHAPS, "drop_a_promise", self.release_file).strip()
        eventually("it has begun", self.release_file.with_name(f"{self.release_file.name}.held").exists)
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 5)
        self.assertEqual(self.job(job)["state"], "failed", "the doomed job runs on")

    def test_an_error_that_finds_the_ledger_full_and_goes_to_another_machine_keeps_its_message(self) -> None:
        self.up(2, "--memory", "64M")
        report = self.wait(self.troth("submit", "--", BUILT / "late_error", 5000 if TRIGGER else 50).strip())
        self.assertIn("the unread one", report["unread_errors"]["first"][0], "its message is lost")
