"""Machines that kept to themselves keep their work when an attempt ends, whatever else goes wrong."""

import json
import os
import signal
import time

from harness import BIN, ClusterTest, eventually

JOB = "loners"


class SalvageTest(ClusterTest):
    def submit_loners(self) -> None:
        self.troth("submit", "--id", JOB, "--", BIN.parent / "tests" / "loners", self.scratch, self.release_file)

    def work_past_a_checkpoint(self, *options: object) -> None:
        self.environment["TROTH_CHECKPOINT_MS"] = "8000"
        self.troth("up", "--machines", 4, "--nodes", 2, "--workers", 1, *options)
        self.submit_loners()
        self.await_checkpoint(JOB)
        time.sleep(5)

    def await_attempt(self, number: int) -> None:
        eventually(
            f"attempt {number} runs",
            lambda: any(each["running_at"] for each in self.job(JOB).get("history", [])[number - 1:]),
        )

    def assert_loss_repeats_nothing(self, domains_each: int) -> None:
        def steps() -> list[list[str]]:
            return [(self.scratch / str(loner)).read_text().split() for loner in range(3 * domains_each)]

        before = steps()
        self.kill_machines("m3")
        self.await_attempt(2)
        self.release()
        self.assertEqual(self.wait(JOB)["result"], str(4 * domains_each))
        # The last step that was seen may have been under way.
        for early, whole in zip(before, steps()):
            self.assertEqual([step for step in early[:-1] if whole.count(step) != 1], [])

    def test_machines_that_kept_to_themselves_repeat_nothing_from_before_a_loss(self) -> None:
        self.work_past_a_checkpoint()
        self.assert_loss_repeats_nothing(domains_each=1)

    def test_so_do_nodes_that_share_no_memory(self) -> None:
        self.work_past_a_checkpoint("--transport", "tcp")
        self.assert_loss_repeats_nothing(domains_each=2)

    def test_a_damaged_salvage_gives_way_to_the_checkpoint(self) -> None:
        self.work_past_a_checkpoint()
        self.kill_machines("m3")
        self.await_attempt(2)
        store = self.folder("m1") / "checkpoints" / JOB
        parts = [json.loads(index.read_text()) for index in (store / "parts").iterdir()]
        (salvaged,) = [part for part in parts if part["base_epoch"]]
        manifest = store / "files" / salvaged["manifest"]
        manifest.write_bytes(bytes(manifest.stat().st_size))
        os.kill(self.node_pid("m1"), signal.SIGKILL)
        self.await_attempt(4)
        self.release()
        report = self.wait(JOB)
        self.assertEqual((report["result"], report["leaked_promises"]), ("4", 0))
        self.assertIn(manifest.name, report["history"][2]["ended_because"])
        self.assertGreater(report["restored_tasks"], 0)

    def test_a_job_is_deleted_and_its_id_used_again_during_a_salvage(self) -> None:
        self.work_past_a_checkpoint()
        os.kill(self.node_pid("m1", 1), signal.SIGSTOP)  # its machine's salvage cannot drain
        self.kill_machines("m3")
        eventually("the attempt is over", lambda: self.job(JOB).get("attempts", 0) > 1)
        self.troth("cancel", JOB)
        self.troth("delete", JOB)
        self.release()
        self.submit_loners()
        report = self.wait(JOB)
        self.assertEqual((int(report["result"]), report["restored_tasks"]), (report["machines"], 0))
