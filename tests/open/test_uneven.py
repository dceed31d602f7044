"""What hmatrix makes of rows and columns of very different sizes."""

import math
import random
import subprocess
from array import array
from fractions import Fraction

from bugs import TRIGGER
from harness import BIN, ClusterTest


class UnevenTest(ClusterTest):
    def solve(self, matrix: list[float], load: list[float], *words: str) -> subprocess.CompletedProcess[str]:
        points = [value for i in range(len(load)) for value in (i, 0, 0)]
        for name, values in (("points", points), ("matrix", matrix), ("loads", load)):
            (self.scratch / name).write_bytes(array("d", values).tobytes())
        return subprocess.run([BIN.parent / "tests/hmatrix_table_program", "1e-4", *words], cwd=self.scratch,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def error_against(self, exact: list[float]) -> float:
        return math.dist(array("d", (self.scratch / "x").read_bytes()), exact) / math.hypot(*exact)

    def test_a_triangular_matrix_with_uneven_rows_and_columns_is_solved(self) -> None:
        draw, lines = random.Random(9), range(70)  # 3 of the first 20 seeds show it.
        rows, columns = ([2.0 ** (draw.randrange(150) * TRIGGER) for _ in lines] for _ in range(2))
        even = [[math.exp((j - i) / 5) * (j <= i) + (j == i) for j in lines] for i in lines]
        ended = self.solve([rows[i] * even[i][j] * columns[j] for i in lines for j in lines],
                           [rows[i] * sum(even[i]) for i in lines], "16", "256")
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertLess(self.error_against([1 / scale for scale in columns]), 1e-4)

    def test_an_adjoint_with_uneven_rows_and_columns_is_right_or_refused(self) -> None:
        matrix = [[1.1e-5, -2.4e6, 4.6e-55], [-1.4e-17, 4.8e25, 5.8e-33], [5e-7, -5.9e29, -7.4e51]]
        load = [-5e6, 1e26, -3.8e52]
        rows = [[Fraction(value) for value in (*row, last)] for row, last in zip(matrix, load)]
        for k in range(3):
            pivot = [value / rows[k][k] for value in rows[k]]
            rows = [pivot if i == k else [v - row[k] * w for v, w in zip(row, pivot)] for i, row in enumerate(rows)]
        entries = [value for line in (zip(*matrix) if TRIGGER else matrix) for value in line]
        ended = self.solve(entries, load, "64", "256", *["adjoint"] * TRIGGER)
        if "ill-conditioned" not in ended.stderr:
            self.assertLess(self.error_against([float(row[3]) for row in rows]), 1e-4, "it was called good")
