"""The solver's bits survive the loss of a machine in mid-run."""

import subprocess
from pathlib import Path

from harness import BIN, ClusterTest

JOB = (BIN / "troth-bem", "--seafloor", "16000", "--max-rank", "12", "--frequencies", "3000,4000")
LARGE = (BIN / "troth-bem", "--seafloor", "40000", "--frequencies", "3000")


class FaultTest(ClusterTest):
    def test_a_resumed_job_gives_the_same_digest(self) -> None:
        self.lose_a_machine(*JOB)

    def test_so_does_one_that_is_spread_over_all_machines(self) -> None:
        self.lose_a_machine(*LARGE, "--machines", "3", "--strip", "2048")

    def test_so_do_patches(self) -> None:
        self.lose_a_machine(*LARGE, "--method", "patches", "--patch-size", "2048")

    def test_so_does_the_library_with_a_kernel_of_its_own(self) -> None:
        self.lose_a_machine(BIN / "kriging", "16000")

    def lose_a_machine(self, *command: str | Path) -> None:
        self.up(3)
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        job = self.troth("submit", "--", *command).strip()
        self.await_checkpoint(job)
        self.kill_machines("m1")
        report = self.wait(job)
        self.assertGreater(report["restored_tasks"], 0)
        self.assertEqual(report["leaked_promises"], 0)
        alone = subprocess.check_output(command, cwd=self.scratch, text=True, env={"TROTH_WORKERS": "2"})
        self.assertEqual(report["result"], alone.strip())
