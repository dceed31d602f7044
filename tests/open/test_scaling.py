"""An unproved solve of a matrix whose columns differ greatly in scale."""

import os
import subprocess
import unittest

from harness import BIN


class ScalingTest(unittest.TestCase):
    def test_a_solution_beside_a_faint_column_is_refused_or_within_its_tolerance(self) -> None:
        command = [BIN.parent / "tests" / "faint_column", "1e-14", "1e-5"]
        excess = float(subprocess.check_output(command, env=os.environ | {"TROTH_WORKERS": "2"}))
        self.assertLessEqual(excess, 1, "it was accepted past its tolerance")
