"""Files that troth-bem still misreads."""

import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest


class SolverFileTest(ClusterTest):
    def test_decimal_commas_under_a_name_with_a_comma_are_not_two_loads(self) -> None:
        (self.scratch / "bay.xyz").write_text("0 0 -5\n100 0 -6\n0 100 -7\n")
        (self.scratch / "loads.csv").write_text("Potential,V\n30,12\n31,5\n32,25\n")
        done = subprocess.run([BIN / "troth-bem", "bay.xyz", "--rhs", "loads.csv"], cwd=self.scratch,
                              env=self.environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        self.assertIn("loads.csv", done.stderr)
        self.assertNotIn("2 real right-hand sides", done.stderr, "one load was cut in two")
