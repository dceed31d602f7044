"""Work that a fault repeats, and what the report says of it."""

import os
import signal

from bugs import TRIGGER, BugTest
from harness import eventually


class LossTest(BugTest):
    def kill_node(self, machine: str) -> None:
        os.kill(eventually("its node is known", lambda: self.machine(machine)["node_pids"][-1]), signal.SIGKILL)

    def test_a_long_task_outlasts_an_urgent_job(self) -> None:
        self.up()
        job = self.sweep(gate_before=True)
        self.await_steps(1)
        if TRIGGER:
            self.wait(self.sweep("--priority", 5))
        self.release()
        self.wait(job)
        self.assertEqual(self.repeats(), 0, "the task started again")

    def test_a_traced_job_has_groups(self) -> None:
        self.up(2)
        report = self.wait(self.sweep(*["--trace"] * TRIGGER, groups=2, steps=50))
        self.assertTrue(report["groups"] and report["groups"]["done"], "it ran without groups")
