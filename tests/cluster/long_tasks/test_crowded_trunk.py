"""A trunk takes its machines back in a new attempt, which its long task outlasts."""

from harness import eventually
from sweeps import SweepCase


class CrowdedTrunkTest(SweepCase):
    def await_width(self, job: str, machines: int) -> None:
        eventually(f"its trunk spans {machines}", lambda: (self.job(job)["groups"] or {})["trunk_machines"] == machines)

    def test_a_trunks_long_task_outlasts_taking_its_machines_back(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 2)
        (self.scratch / "wait").touch()
        job = self.launch("crowded_trunk", self.scratch, 64)
        self.await_width(job, 1)
        (self.scratch / "wait").unlink()
        self.await_steps(1, "long")
        self.await_width(job, 2)
        # A task that ends while its attempt stops is lost, like any that has ended since the last cut.
        eventually("the wide attempt runs", lambda: self.job(job)["history"][1]["running_at"])
        self.release()
        self.wait(job)
        self.assertEqual(self.repeats("long"), 0, "it started again")
