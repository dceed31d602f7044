"""Open bugs with small values and long tasks."""

import os
import signal

from bugs import TRIGGER, BugTest, within
from harness import eventually


class StrainTest(BugTest):
    def strain(self, case: str) -> str:
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        self.troth("up", "--nodes", 1, "--workers", 3, "--memory", "64M")
        return self.launch("strained_jobs", case, self.scratch, int(TRIGGER))

    def reach_gate(self, case: str) -> str:
        job = self.strain(case)
        eventually("it is at the gate", (self.scratch / "reached").exists)
        return job

    def save(self, job: str) -> None:
        self.await_checkpoint(job)
        self.await_checkpoint(job)

    def test_small_values_fill_the_budget_while_a_task_polls(self) -> None:
        job = self.strain("beside_a_poll")
        self.assertTrue(within(8, lambda: self.has_ended(job)), "it still waits for room")
        self.wait(job)

    def test_one_tasks_loop_of_small_values_is_held_back(self) -> None:
        self.wait(self.strain("small_loop"))

    def assert_is_restored(self, case: str) -> None:
        self.save(job := self.reach_gate(case))
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        eventually("it starts again", lambda: self.job(job)["attempts"] > 1)
        (self.scratch / "gate").touch()
        self.assertGreater(self.wait(job)["restored_tasks"], 0, "it started again from its root")

    def test_a_small_shared_buffer_is_restored_once(self) -> None:
        self.assert_is_restored("shared_buffers")

    def test_a_coroutine_that_has_awaited_more_than_the_budget_is_restored(self) -> None:
        self.assert_is_restored("awaited_blocks")

    def test_checkpoints_pass_a_task_that_has_made_very_many_promises(self) -> None:
        job = self.reach_gate("many_promises")
        before = self.job(job)["checkpoints"]
        self.assertTrue(within(6, lambda: self.job(job)["checkpoints"] > before + 2), "checkpoints have stopped")

    def test_a_drain_saves_a_job_that_evicts_while_one_task_spawns_many(self) -> None:
        self.troth("up", "--machines", 3, "--nodes", 1, "--workers", 3, "--memory", "24M", "--grace", 10)
        self.troth("ready", "--machines", 3)
        job = self.launch("strained_jobs", "large_arguments", self.scratch, int(TRIGGER))
        keeper = self.machine("m2")["keeper_pid"]
        eventually("it spawns", (self.scratch / "reached").exists)
        os.kill(keeper, signal.SIGTERM)
        why = eventually("it gives way", lambda: self.job(job)["history"][0]["ended_because"])
        self.assertNotIn("could not be saved", why)
