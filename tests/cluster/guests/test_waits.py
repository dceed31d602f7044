"""Jobs that once waited for ever."""

import os
import subprocess

from harness import BIN, ClusterTest


class WaitsTest(ClusterTest):
    def test_a_task_that_waits_for_its_workers_coroutine_is_named(self) -> None:
        ended = subprocess.run([BIN.parent / "tests/held_lock"], env=os.environ | {"TROTH_WORKERS": "1"},
                               capture_output=True, text=True, timeout=60)
        self.assertRegex(ended.stderr, "deadlock: .*wake_and_wait")

    def test_trials_are_dropped_across_groups_and_machines(self) -> None:
        self.troth("up", "--machines", 2, "--nodes", 1, "--workers", 2, "--memory", "512M")
        for case in ("out_of_group", "into_group", "hopping"):
            with self.subTest(case):
                job = self.troth("submit", "--", BIN.parent / "tests/endless_trials", case, 1).strip()
                self.assertEqual(self.wait(job)["result"], "200")

    def test_groups_that_read_a_trials_outcome_stay_groups(self) -> None:
        self.up(2)
        report = self.wait(self.troth("submit", "--", BIN.parent / "tests/search_then_groups").strip())
        self.assertEqual((report["result"], report["groups"]["done"]), ("32", 2))
