"""Without the system calls that came after Linux 4.18, a cluster still sees processes end."""

import os
import signal
import subprocess
import sys
import unittest

from harness import BIN, PATIENCE_SECONDS, ClusterTest, eventually


class OldKernelTest(ClusterTest):
    def test_the_newer_calls_are_gone(self) -> None:
        self.assertRaises(OSError, os.pidfd_open, os.getpid())

    def test_a_job_survives_a_node_and_the_cluster_stops(self) -> None:
        self.up(3)
        job = self.submit_held()
        self.await_checkpoint(job)
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.await_checkpoint(job, attempt=2)
        self.release()
        self.assertGreater(self.wait(job)["restored_tasks"], 0)
        self.assert_hlu_right(self.submit_hlu(systems=1))
        self.troth("down")
        eventually("every process has ended", lambda: not self.processes())

    def test_a_direct_run_ends_when_a_node_dies(self) -> None:
        environment = {**self.environment, "TROTH_NODES": "2", "TROTH_WORKERS": "1"}
        command = [BIN / "troth-hlu", "--profile", "medium"]
        run = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
        os.kill(eventually("the second node runs", lambda: set(self.processes()) - {run.pid}).pop(), signal.SIGKILL)
        self.assertIn("has died", run.communicate(timeout=PATIENCE_SECONDS)[1])
        self.assertNotEqual(run.returncode, 0)


if __name__ == "__main__":
    if "--confined" not in sys.argv:
        os.execv(BIN / "../tests/old_kernel", ["old_kernel", sys.executable, "-B", __file__, "--confined"])
    unittest.main(argv=sys.argv[:1], verbosity=2)
