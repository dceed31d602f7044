"""An unproved solve of a matrix whose columns differ greatly in scale. Usage: scaling_test.py FAINT_COLUMN"""

import itertools
import os
import subprocess
import sys
import unittest

PROGRAM = sys.argv.pop(1)


class ScalingTest(unittest.TestCase):
    def excess(self, scale: str, tolerance: str) -> float:
        return float(subprocess.check_output([PROGRAM, scale, tolerance], env=os.environ | {"TROTH_WORKERS": "2"}))

    def test_a_solution_beside_a_faint_column_is_refused_or_within_its_tolerance(self) -> None:
        for scale, tolerance in itertools.product(("1e-13", "1e-14"), ("1e-4", "1e-5")):
            with self.subTest(scale=scale, tolerance=tolerance):
                self.assertLessEqual(self.excess(scale, tolerance), 1)


if __name__ == "__main__":
    unittest.main()
