"""What hmatrix makes of rows and columns of very different sizes."""

import math
import random
import subprocess
from array import array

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
