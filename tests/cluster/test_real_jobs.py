"""The H-LU gives the checker's digest, from its checkpoints, when real nodes and machines die."""

import os
import signal

from harness import ClusterTest


class RealJobTest(ClusterTest):
    def test_a_node_dies_on_shared_memory(self) -> None:
        self.troth("up", "--nodes", 2, "--workers", 1)
        job = self.submit_hlu()
        self.await_checkpoint(job)
        os.kill(self.machine("m0")["node_pids"][1], signal.SIGKILL)
        report = self.assert_hlu_resumed(job)
        self.assertLess(report["tasks_rerun"], report["tasks"])
        self.assertGreater(report["peak_bytes"], report["peak_heap_bytes"] // 2)

    def test_the_coordinator_dies(self) -> None:
        self.up(3)
        job = self.submit_hlu()
        self.await_checkpoint(job)
        self.kill_machines(self.status()["coordinator"])
        self.assertEqual(self.assert_hlu_resumed(job)["machines"], 2)
