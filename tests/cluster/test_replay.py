"""A coroutine is restored from its checkpoint, however long its history is or its replay takes."""

import os
import pathlib
import signal
import time

from harness import BIN, ClusterTest, eventually

REPLAYER = BIN.parent / "tests" / "replayer"
# Longer than peers wait for a silent agent.
REPLAY_SECONDS = 8


class ReplayTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.environment["TROTH_CHECKPOINT_MS"] = "100"

    def kill_node(self, machine: str) -> None:
        os.kill(self.node_pid(machine), signal.SIGKILL)

    def test_a_long_replay_costs_no_further_attempt(self) -> None:
        delay = pathlib.Path(f"{self.release_file}.delay")
        self.troth("up", "--machines", 3, "--nodes", 1, "--workers", 1)
        job = self.troth("submit", "--", REPLAYER, "slow", self.release_file, delay).strip()
        eventually("two checkpoints", lambda: self.job(job)["checkpoints"] >= 2)
        delay.touch()
        self.kill_node("m2")
        time.sleep(REPLAY_SECONDS)
        delay.unlink()
        self.await_checkpoint(job, 2)
        self.release()
        report = self.wait(job)
        self.assertEqual((report["result"], report["attempts"]), ("1", 2))

    def restored_report(self, case: str) -> dict:
        job = self.troth("submit", "--", REPLAYER, case, self.release_file).strip()
        eventually("five checkpoints", lambda: self.job(job)["checkpoints"] >= 5)
        self.kill_node("m1")
        self.await_checkpoint(job, 2)
        self.release()
        report = self.wait(job)
        self.assertGreater(report["restored_tasks"], 0)
        return report

    def test_a_coroutine_keeps_its_node_and_is_resumed_by_the_thread_that_replayed_it(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 3, "--workers", 2)
        self.assertEqual(self.restored_report("scratch")["result"], "6")

    def test_a_replay_does_not_need_room_for_a_second_copy_of_what_it_made(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 1, "--memory", "64M")
        report = self.restored_report("table")
        self.assertEqual(report["result"], str(10 << 20))
        self.assertLess(report["peak_heap_bytes"], 64 << 20)

    def test_a_history_of_several_budgets_survives_the_loss_of_its_machine(self) -> None:
        self.troth("up", "--machines", 3, "--nodes", 1, "--workers", 1, "--memory", "32M")
        job = self.troth("submit", "--", REPLAYER, "film", self.release_file).strip()
        eventually("the last frame", pathlib.Path(f"{self.release_file}.watched").exists)
        before = self.job(job)["checkpoints"]
        eventually("two more checkpoints", lambda: self.job(job)["checkpoints"] >= before + 2)
        self.kill_machines("m1")
        self.await_checkpoint(job, 2)
        self.release()
        report = self.wait(job)
        self.assertEqual(report["result"], str(sum(range(400))))
        self.assertGreater(report["restored_tasks"], 400)
        self.assertLess(report["peak_heap_bytes"], 32 << 20)
