"""A keeper learns of the message that its job asks for, and not yet of all the others."""

import os

from courier_case import COURIER, RESUME, CourierCase
from harness import eventually


class PartialListingTest(CourierCase):
    def test_the_keeper_lives_and_reports_no_missing_message(self) -> None:
        run, job = self.start_run(*RESUME, "--env", "TROTH_CHECKPOINT_MS=500", "--", COURIER.with_name("envoy"),
                                  "ponder", self.release_file)
        self.troth("hold", job)
        for name in ("begin", "load"):
            self.tell(job, name, "monday")
        obstacle = next(self.scratch.glob("saved/*/*/*/load")).with_name("withheld")
        obstacle.mkdir()
        sender = self.start("send", "--dir", self.dir, job, "withheld", os.devnull)
        eventually("it is recorded", lambda: self.job(job)["messages"] == 3)
        keeper = self.machine("m0")["keeper_pid"]
        self.troth("resume", job)
        eventually("both are read", self.release_file.with_suffix(".reached").exists)
        for _ in range(4):  # over several reports
            self.await_checkpoint(job)
            self.assertNotIn("has not been sent", self.job(job)["note"] or "")
        self.assertEqual(self.machine("m0")["keeper_pid"], keeper)
        obstacle.rmdir()
        self.assert_gives("", self.end_of(sender))
        self.release()
        self.assertIn('"monday"', self.end_of(run).stdout)
