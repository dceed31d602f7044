"""Open bugs in what a job keeps, and in what it can resume from."""

import os
import signal

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/memory_cases"


class MemoryTest(ClusterTest):
    def assert_fits(self, case: str) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1, "--memory", "64M")
        job = self.troth("submit", "--", PROGRAM, case).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 60)
        report = self.job(job)
        self.assertEqual(report["state"], "done", report.get("error"))

    def test_dropped_cycles_of_futures_are_freed(self) -> None:
        self.assert_fits("cycles")

    def test_the_only_workers_loop_may_make_more_than_the_budget(self) -> None:
        self.assert_fits("loop")

    def test_live_data_may_fill_the_budget_while_a_task_polls(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 1, "--memory", "64M")
        job = self.troth("submit", "--", BIN.parent / "tests/crowds", "small_values", self.release_file, 240).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 15)
        self.assertTrue(os.path.exists(f"{self.release_file}.full"), "the producers are still held")

    def assert_two_workers_fit(self, *case: object) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2, "--memory", "64M")
        job = self.troth("submit", "--", BIN.parent / "tests/pressure", *case).strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 60)
        self.assertEqual(self.job(job)["state"], "done", self.job(job).get("error"))

    def test_steps_that_each_spawn_the_next_wait_for_their_work(self) -> None:
        self.assert_two_workers_fit("steps_ahead", 1, 600_000)

    def test_producers_of_values_under_256_bytes_are_held_back(self) -> None:
        self.assert_two_workers_fit("lists", 200, 400)

    def test_a_producer_is_not_held_under_a_spin_lock(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 2, "--memory", "64M")
        job = self.troth("submit", "--", PROGRAM, "spin_lock").strip()
        self.attempt("wait", "--dir", self.dir, job, "--timeout", 15)
        self.assertEqual(self.job(job)["state"], "done", "it waits under the lock")

    def test_a_coroutine_that_copies_padding_into_a_buffer_of_char_resumes(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.troth("up", "--nodes", 1, "--workers", 1)
        job = self.troth("submit", "--", PROGRAM, "padding", self.release_file).strip()
        eventually("five checkpoints", lambda: self.job(job)["checkpoints"] >= 5)
        os.kill(self.machine("m0")["node_pids"][0], signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0, "it started again from its root")
