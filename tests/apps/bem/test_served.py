"""What `troth-bem --serve` says of its answers."""

import pathlib
import subprocess

from harness import BIN, PATIENCE_SECONDS, ClusterTest

HERE = pathlib.Path(__file__).resolve().parent
PYTHON = "/usr/bin/python3"  # which has Debian's numpy and meshio


class ServedTest(ClusterTest):
    def test_a_served_solves_error_counts_the_last_digits_of_the_entries(self) -> None:
        self.up()
        environment = {**self.environment, "PYTHONPATH": f"{HERE.parents[2]}/python:{HERE}"}
        printed = subprocess.check_output(
            [PYTHON, "-B", HERE / "served_error.py", self.dir, BIN, "1e-9"],
            env=environment, cwd=self.scratch, timeout=PATIENCE_SECONDS)
        true, said = map(float, printed.split())
        self.assertLess(true, 2 * said, "it is further off than it says")
