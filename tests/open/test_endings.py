"""Open bugs in how an attempt or a job ends."""

import os
import signal

from bugs import BUILT, TRIGGER, BugTest, within
from harness import eventually


class EndingTest(BugTest):
    def test_a_job_is_cancelled_although_its_folder_hangs_inside_a_rename(self) -> None:
        self.environment.update(LD_PRELOAD=str(BUILT / "libheld_folder.so"), HELD_FOLDER=str(self.scratch))
        self.up()
        (order := self.scratch / "rename").touch()
        job = self.launch("envoy", "reply", options=("--out", self.scratch / "out"))
        self.troth("send", job, "load", __file__)
        eventually("its writer is held up", (self.scratch / "held").exists)
        if TRIGGER:  # the first rename only closes the draft
            order.touch()
            (self.scratch / "held").unlink()
            eventually("it names a file", lambda: not order.exists())
        (self.scratch / "hung").touch()
        self.begin("cancel", job)
        self.assertTrue(within(10, lambda: self.job(job)["state"] == "cancelled"), "it is still running")

    def test_every_task_that_ran_again_is_counted(self) -> None:
        self.up()
        job = self.sweep("--no-checkpoints", prepare=200, gate_before=True)
        kills = 5 if TRIGGER else 0
        killed: set[str] = set()
        for turn in range(kills):
            eventually("it runs", lambda: sum(step.process not in killed for step in self.steps()) > 10 + 3 * turn)
            killed.add(node := self.steps()[-1].process)
            os.kill(int(node), signal.SIGKILL)
        self.release()
        self.assertGreaterEqual(self.wait(job)["tasks_rerun"], self.repeats() - kills, "too few are counted")
