"""An open bug in how fast waiting work is dropped."""

import time

from bugs import TRIGGER
from harness import BIN, ClusterTest


class WaitingTrialsTest(ClusterTest):
    def test_a_long_chain_of_waiting_coroutines_is_soon_dropped(self) -> None:
        self.assert_soon_dropped("coroutines")

    def test_a_long_chain_of_waiting_tasks_on_several_machines_is_soon_dropped(self) -> None:
        self.assert_soon_dropped("hopping")

    def assert_soon_dropped(self, kind: str) -> None:
        self.up(2, "--memory", "1G")
        job = self.troth("submit", "--", BIN.parent / "tests/waiting_trials", 200_000, kind if TRIGGER else "plain").strip()
        deadline = time.monotonic() + 40
        while self.job(job)["state"] in ("queued", "running") and time.monotonic() < deadline:
            time.sleep(0.5)
        self.assertNotEqual(self.job(job)["state"], "running", "its steps are still being dropped")
        self.assertEqual(self.wait(job)["result"], "42")
