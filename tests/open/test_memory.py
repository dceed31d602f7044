"""Open bugs in what a job keeps, and in what it can resume from."""

import os
import signal
from pathlib import Path

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/memory_cases"


class MemoryTest(ClusterTest):
    def assert_fits(self, case: str, workers: int = 1, machines: int = 1, program: Path = PROGRAM) -> None:
        self.troth("up", "--machines", machines, "--nodes", 1, "--workers", workers, "--memory", "64M")
        job = self.troth("submit", "--", program, case).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 60)
        report = self.job(job)
        self.assertEqual(report["state"], "done", report.get("error"))

    def test_dropped_cycles_of_futures_are_freed(self) -> None:
        self.assert_fits("cycles")

    def test_the_only_workers_loop_may_make_more_than_the_budget(self) -> None:
        self.assert_fits("loop")

    def test_coroutines_consume_what_the_only_workers_loop_makes(self) -> None:
        self.assert_fits("coroutines")

    def test_a_loop_feeds_coroutines_that_have_started_on_its_worker(self) -> None:
        self.assert_fits("late", workers=2, program=PROGRAM.with_name("readers"))

    def test_a_loop_that_also_spawns_under_its_consumers_lock_lets_them_have_it(self) -> None:
        self.assert_fits("lock", workers=2)

    def test_a_loop_of_small_spawns_waits_for_room_on_another_machine(self) -> None:
        self.assert_fits("remote_spawns", machines=2)

    def test_a_reduction_that_fits_depth_first_fits_on_many_workers(self) -> None:
        self.assert_fits("reduction", workers=8)

    def test_live_data_fills_the_budget_at_once_while_a_task_polls(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2, "--memory", "64M")
        job = self.troth("submit", "--", PROGRAM, "poll").strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 15)
        self.assertEqual(self.job(job)["state"], "done", "the producers are still held")

    def test_a_coroutine_that_copies_padding_into_a_buffer_of_char_resumes(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.troth("up", "--nodes", 1, "--workers", 1)
        job = self.troth("submit", "--", PROGRAM, "padding", self.release_file).strip()
        eventually("five checkpoints", lambda: self.job(job)["checkpoints"] >= 5)
        os.kill(self.machine("m0")["node_pids"][0], signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0, "it started again from its root")
