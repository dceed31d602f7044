"""Jobs that evict, and that fit only if not everything is used at once."""

from harness import BIN, ClusterTest

PROGRAM = BIN.parent / "tests/heavy_values"


class CrowdingOutTest(ClusterTest):
    def test_a_functions_first_tasks_do_not_pin_more_than_fits(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 8, "--memory", "64M")
        self.assertEqual(self.wait(self.troth("submit", "--", PROGRAM, "pairs").strip())["result"], "36")
