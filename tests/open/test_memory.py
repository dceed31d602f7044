"""Open bugs in what a job keeps, and in what it can resume from."""

import os
import signal

from harness import BIN, ClusterTest, eventually

PROGRAM = BIN.parent / "tests/memory_cases"


class MemoryTest(ClusterTest):
    def test_dropped_cycles_of_futures_are_freed(self) -> None:
        self.up(1, "--memory", "64M")
        report = self.wait(self.troth("submit", "--", PROGRAM, "cycles").strip())
        self.assertEqual(report["evicted_bytes"], 0, "they went to the disk")

    def test_pieces_that_are_set_through_one_tasks_promises_use_every_machines_memory(self) -> None:
        self.up(4, "--memory", "128M")
        report = self.wait(self.troth("submit", "--", PROGRAM.with_name("promised_pieces")).strip())
        self.assertEqual(report["evicted_bytes"], 0, "they went to the disk")

    def test_a_coroutine_that_copies_padding_into_a_buffer_of_char_resumes(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.troth("up", "--nodes", 1, "--workers", 1)
        job = self.troth("submit", "--", PROGRAM, "padding", self.release_file).strip()
        eventually("five checkpoints", lambda: self.job(job)["checkpoints"] >= 5)
        os.kill(self.node_pid("m0"), signal.SIGKILL)
        self.await_checkpoint(job, 2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0, "it started again from its root")
