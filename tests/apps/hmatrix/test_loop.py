"""A plain loop of hmatrix::factor on a cluster."""

import subprocess

from harness import BIN, ClusterTest

COMMAND = [str(BIN.parent / "tests/hmatrix_loop"), "6", "64"]


class LoopTest(ClusterTest):
    def test_its_systems_are_groups_or_else_take_the_machines_in_turn(self) -> None:
        bits = subprocess.check_output(COMMAND, env={**self.environment, "TROTH_WORKERS": "2"}, text=True).split()
        self.up(3)
        self.troth("ready", "--machines", 3)
        submit = ("submit", "--machines", "3:3", "--", *COMMAND)
        report = self.wait(self.troth(*submit).strip())
        self.assertEqual((report["result"].split(), report["leaked_promises"]), (bits, 0))
        self.assertEqual(report["groups"]["given_up"], "")
        self.assertGreater(report["groups"]["done"], 0)

        report = self.wait(self.troth(*submit, "held").strip())
        self.assertEqual(report["result"].split(), [*bits, "in", "3", "teams"])
        self.assertFalse(report["groups"])
