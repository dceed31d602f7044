"""The H-LU gives the checker's digest, from its checkpoints, when real nodes and machines die."""

import os
import re
import signal

from harness import BIN, ClusterTest, eventually


class RealJobTest(ClusterTest):
    def test_a_node_dies_on_shared_memory(self) -> None:
        self.troth("up", "--nodes", 2, "--workers", 1)
        job = self.submit_hlu()
        self.await_checkpoint(job)
        os.kill(self.node_pid("m0", 1), signal.SIGKILL)
        report = self.assert_hlu_resumed(job)
        self.assertLess(report["tasks_rerun"], report["tasks"])
        self.assertGreater(report["peak_bytes"], report["peak_heap_bytes"] // 2)

    def test_the_coordinator_dies(self) -> None:
        self.up(3)
        job = self.submit_hlu()
        self.await_checkpoint(job)
        self.kill_machines(self.status()["coordinator"])
        self.assertEqual(self.assert_hlu_resumed(job)["machines"], 2)

    def test_survivors_keep_their_places_through_two_losses(self) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "100"
        self.troth("up", "--machines", 8, "--nodes", 2, "--workers", 1)
        job = self.troth("submit", "--", BIN.parent / "tests" / "places", self.release_file).strip()
        eventually("it knows the first places", lambda: "are known" in self.attempt("logs", "--dir", self.dir, job)[1])
        self.await_checkpoint(job)  # which may have been cut before that
        lost = ["m2", "m5"]
        for attempt, name in enumerate(lost, start=1):
            self.await_checkpoint(job, attempt)
            self.kill_machines(name)
        self.await_checkpoint(job, len(lost) + 1)
        self.release()
        machines = re.findall(r"/machines/(m\d)/", self.wait(job)["result"])
        self.assertEqual(len(machines), 32)
        moved = {before for before, after in zip(machines[:16], machines[16:]) if before != after}
        self.assertEqual(moved, set(lost))
