"""The solver's bits survive the loss of a machine in mid-run."""

import subprocess

from harness import BIN, ClusterTest

JOB = (BIN / "troth-bem", "--seafloor", "16000", "--max-rank", "12", "--frequencies", "3000,4000")


class FaultTest(ClusterTest):
    def test_a_resumed_job_gives_the_same_digest(self) -> None:
        self.up(3)
        self.environment["TROTH_CHECKPOINT_MS"] = "200"
        job = self.troth("submit", "--", *JOB).strip()
        self.await_checkpoint(job)
        self.kill_machines("m1")
        report = self.wait(job)
        self.assertGreater(report["restored_tasks"], 0)
        self.assertEqual(report["leaked_promises"], 0)
        alone = subprocess.check_output(JOB, cwd=self.scratch, text=True, env={"TROTH_WORKERS": "2"})
        self.assertEqual(report["result"], alone.strip())
