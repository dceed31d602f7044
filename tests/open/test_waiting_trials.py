"""An open bug in how fast waiting work is dropped."""

from bugs import BUILT, TRIGGER, within
from harness import ClusterTest


class WaitingTrialsTest(ClusterTest):
    def test_a_long_chain_of_waiting_coroutines_is_soon_dropped(self) -> None:
        self.assert_soon_dropped("coroutines")

    def test_a_long_chain_of_waiting_tasks_on_several_machines_is_soon_dropped(self) -> None:
        self.assert_soon_dropped("hopping")

    def assert_soon_dropped(self, kind: str) -> None:
        self.up(2, "--memory", "1G")
        job = self.troth("submit", "--", BUILT / "waiting_trials", 500_000, kind if TRIGGER else "plain").strip()
        has_ended = within(40, lambda: self.job(job)["state"] not in ("queued", "running"))
        self.assertTrue(has_ended, "its steps are still being dropped")
        self.assertEqual(self.wait(job)["result"], "42")
