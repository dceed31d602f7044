"""An open bug in which worker a coroutine resumes on."""

import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest


class ThreadLocalTest(ClusterTest):
    def test_a_coroutine_keeps_its_worker_while_its_heap_object_points_at_a_thread_local(self) -> None:
        done = subprocess.run([BIN.parent / "tests" / "await_moving", "heap"], capture_output=True, text=True,
                              env={**self.environment, "TROTH_WORKERS": "4"}, timeout=PATIENCE_SECONDS)
        self.assertEqual(done.returncode, 0, done.stderr)
