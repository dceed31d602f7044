"""What the death of one node still costs under Slurm."""

import time

import test_slurm
from harness import eventually

setUpModule = test_slurm.setUpModule


class BatchNodeTest(test_slurm.SlurmTest):
    def test_an_allocation_ends_with_its_job_though_the_batch_scripts_node_died(self) -> None:
        self.batch(test_slurm.HOLD, "--nodes=3 --no-requeue")
        self.await_checkpoint()
        self.lab("kill", "n1").check_returncode()
        # As Slurm does by itself after SlurmdTimeout.
        self.lab("sh", "root", "login", "scontrol update nodename=n1 state=down reason=test").check_returncode()
        self.release()
        self.assertEqual(self.report("troth-1.0")["result"], "42")
        eventually("every task has left", lambda: not list(self.home.glob("troth-slurm-*")))
        time.sleep(10)
        self.assertEqual(self.ada("squeue --noheader").stdout, "", "the allocation is still held")
