"""What `troth jobs`, `status` and `why` print."""

import subprocess

from bugs import TRIGGER, BugTest
from harness import BIN


class ListingTest(BugTest):
    def test_a_list_of_jobs_cuts_no_character_in_half(self) -> None:
        self.up()
        word = "измерение" if TRIGGER else "measurement"
        for lead in ("", "x"):
            self.wait(self.launch("echo_job", "fail", lead + word * 12), "failed")
        for command in ("jobs", "status"):
            printed = subprocess.check_output([BIN / "troth", command, "--dir", self.dir])
            self.assertNotIn("\ufffd", printed.decode(errors="replace"), "it is not UTF-8")

    def test_why_names_the_task_that_holds_up_a_group(self) -> None:
        self.up(2)
        job = self.sweep(groups=2, marked=TRIGGER, gate_within=True)
        self.await_steps(2)
        self.assertRegex(self.troth("why", job), r"\bgate\b", "it does not look inside")
