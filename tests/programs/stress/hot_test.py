"""However a hot value spreads, no node does much for it. The bounds are those for any size of cluster."""

import json
import subprocess
import unittest
from typing import Any

from jobs import BUILD, TIME_LIMIT_SECONDS, TROTH

NODES = 140  # more than the operations that one node may serve
MOST_COPIES = 16
MOST_OPERATIONS = 128
SPREAD = BUILD / "tests/spread"


class HotValues(unittest.TestCase):
    def run_job(self, nodes: int, *command: object) -> Any:
        options = [f"--nodes={nodes}", "--workers=1", "--transport=tcp", "--json"]
        words = [str(word) for word in (TROTH, "run", *options, "--", *command)]
        ended = subprocess.run(words, capture_output=True, text=True, timeout=TIME_LIMIT_SECONDS)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        report = json.loads(ended.stdout)
        self.assertEqual(report["leaked_promises"], 0)
        return report

    def assert_bounded(self, report: Any, nodes: int) -> None:
        for role in "home", "relay":
            self.assertIn(report[f"most_{role}_copies_sent"], range(1, MOST_COPIES + 1), report)
            self.assertIn(report[f"most_{role}_operations"], range(1, MOST_OPERATIONS + 1), report)
        self.assertEqual(report["most_copies_received"], 1, report)
        self.assertGreaterEqual(report["relayed_copies"], nodes - 1 - MOST_COPIES, report)

    def test_readers_attach_at_any_time(self) -> None:
        for mode in "before", "after", "mixed", "nested":
            with self.subTest(mode):
                self.assert_bounded(self.run_job(NODES, BUILD / "bin/troth-bench", "hot", "--mode", mode), NODES)

    def test_readers_are_spawned_by_a_tree(self) -> None:
        self.assert_bounded(self.run_job(NODES, SPREAD, "tree", 256 << 10), NODES)

    def test_a_stopped_relay_holds_up_only_its_children(self) -> None:
        report = self.run_job(66, SPREAD, "stopped_relay", 1200 << 10)
        self.assertEqual(json.loads(report["result"])["late"], [2, *range(17, 25)])
        self.assert_bounded(report, 66)


if __name__ == "__main__":
    unittest.main()
