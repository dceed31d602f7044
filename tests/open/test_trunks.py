"""Open bugs of jobs with groups or memos."""

from bugs import TRIGGER, BugTest
from harness import eventually


class TrunkTest(BugTest):
    def rounds(self, *stages: str, tables: int = 0) -> str:
        for stage in stages:
            (self.scratch / stage).touch()
        return self.launch("two_rounds", self.scratch, tables)

    def await_groups(self, job: str, **figures: int) -> None:
        eventually(f"it has {figures}", lambda: figures.items() <= (self.job(job)["groups"] or {}).items())

    def test_results_of_groups_share_the_argument_that_they_refer_to(self) -> None:
        self.up(3, "--memory", "128M")
        job = self.launch("shared_work", self.scratch, "echo", 12 if TRIGGER else 3)
        self.assertEqual(self.wait(job)["groups"]["given_up"], "", "each has a copy")

    def test_a_round_of_groups_is_counted_although_the_root_is_lost_after_one_commit(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "4000"
        self.up(3, "--memory", "128M")
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        job = self.rounds("between", tables=40)
        self.await_steps(1, "between")
        for _ in range(1 if TRIGGER else 3):
            self.await_checkpoint(job)
        self.kill_machines("m0")
        (self.scratch / "between").unlink()
        self.assertEqual(self.wait(job)["groups"]["done"], 6, "a round is forgotten")

    def test_a_finished_group_outlasts_a_restart_before_its_trunk_has_saved(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(3, "--memory", "128M")
        job = self.rounds("busy", "early2", tables=40)
        self.await_steps(1, "busy")
        eventually("the group has saved", lambda: (self.job(job)["groups"] or {})["checkpoints"] >= 5)
        if TRIGGER:
            (self.scratch / "early2").unlink()
            self.await_groups(job, done=3)
        self.troth("down")
        for stage in ("busy", "early2"):
            (self.scratch / stage).unlink(missing_ok=True)
        self.troth("up")
        self.wait(job)
        self.assertEqual(len(self.steps("early2.0")), 1, "it went back to its start")

    def test_the_group_of_a_job_that_is_left_one_machine_outlasts_that_one(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(3, "--memory", "128M")
        job = self.rounds("early2", "late0", tables=40)
        self.await_steps(50, "early2")
        self.await_checkpoint(self.submit_held(options=("--priority", 5, "--machines", 2 if TRIGGER else 1)))
        (self.scratch / "early2").unlink()
        self.await_steps(1, "late0")
        before = self.job(job)["groups"]["checkpoints"]
        eventually("the group has saved", lambda: self.job(job)["groups"]["checkpoints"] >= before + 5)
        eventually("the catalog is whole", lambda: not self.status()["catalog"]["healing"])
        self.kill_machines("m0")
        (self.scratch / "late0").unlink()
        self.release()
        self.wait(job)
        self.assertEqual(len(self.steps("late0.0")), 1, "it went back to its start")

    def test_a_memos_key_keeps_its_one_task_after_a_loss(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.up(4)
        job = self.launch("shared_work", self.scratch, "keys", keys := 5000)
        self.await_steps(keys)
        for _ in range(3):
            self.await_checkpoint(job)
        if TRIGGER:
            self.kill_machines("m3")
        for _ in range(3):
            self.await_checkpoint(job, 2 if TRIGGER else 1)
        self.assertEqual(self.repeats(), 0, "a key got a second task")
