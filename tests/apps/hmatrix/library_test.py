"""The solver as a library, with kernels of a user's, against numpy: library_test.py BUILD_FOLDER."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import numpy as np

BUILD = Path(sys.argv.pop(1)).resolve()
PROGRAM = BUILD / "tests/hmatrix_program"
CLUSTER = (BUILD / "bin/troth", "run", "--machines=2", "--nodes=1", "--workers=1", "--input=points", "--input=loads")


class Library(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.random = np.random.default_rng(1)
        self.points = self.random.uniform(size=(1500, 3)) * [8, 1, 0.1]
        self.points.tofile(self.folder / "points")
        self.new_loads()

    def new_loads(self, rows: int = 1500) -> None:
        self.loads = self.random.normal(size=(2, rows)) + 1j
        self.loads.tofile(self.folder / "loads")

    def run_program(self, *command: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(list(map(str, command)), cwd=self.folder, capture_output=True, text=True, timeout=300,
                              env={**os.environ, "TROTH_WORKERS": "2"})

    def solve(self, *command: object) -> tuple[np.ndarray, str]:
        done = self.run_program(*command)
        self.assertEqual(done.returncode, 0, done.stderr)
        return np.fromfile(self.folder / "x", complex).reshape(2, -1).T, done.stdout

    def assert_refused(self, message: str, *arguments: object) -> None:
        done = self.run_program(PROGRAM, *arguments)
        self.assertEqual(done.returncode, 1)
        self.assertIn(message, done.stderr)

    def test_the_error_is_within_its_estimate_at_any_scale(self) -> None:
        distance = np.linalg.norm(self.points[:, None] - self.points, axis=2)
        matrix = (1 + self.points[:, :1] + 1j * self.points[:, 1]) / (distance + 0.05)
        np.fill_diagonal(matrix, 60 + 5j)
        for mode, system in (("", matrix), ("adjoint", matrix.conj().T)):
            exact = np.linalg.solve(system, self.loads.T)
            for tolerance, scale in ((1e-2, 1), (1e-4, 1), (1e-4, 1e45), (1e-4, 1e-45), (1e-9, 1), (1e-12, 1)):
                with self.subTest(mode, tolerance=tolerance, scale=scale):
                    found, error = self.solve(PROGRAM, tolerance, scale, mode)
                    self.assertLessEqual(float(error), tolerance)
                    self.assertLess(np.linalg.norm(found * scale - exact) / np.linalg.norm(exact),
                                    float(error) + 1e-12)

    def test_a_later_job_gets_the_same_bits_from_saved_factors(self) -> None:
        self.solve(*CLUSTER, "--", PROGRAM, 1e-4, 1, "save")
        self.new_loads()
        alone, _ = self.solve(PROGRAM, 1e-4, 1)
        np.testing.assert_array_equal(self.solve(PROGRAM, 1e-4, 1, "factors")[0], alone)
        np.testing.assert_array_equal(self.solve(*CLUSTER, "--", PROGRAM, 1e-4, 1, "factors")[0], alone)

    def test_wrong_factors_are_refused(self) -> None:
        self.solve(PROGRAM, 1e-4, 1, "save")
        self.assert_refused("another matrix", 1e-4, 2, "factors")
        self.assert_refused("other settings", 1e-3, 1, "factors")
        self.assert_refused("not a file of factors", 1e-4, 1, "points")
        sound = (self.folder / "factors").read_bytes()
        flipped = (sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1:] for at in (17, 40, len(sound) // 2, -2))
        for damaged in (sound[:-1], sound[:100], *flipped):
            (self.folder / "factors").write_bytes(damaged)
            self.assert_refused("damaged or cut short", 1e-4, 1, "factors")

    def test_mistakes_are_named(self) -> None:
        self.assert_refused("tolerance is 0.5, and must be", 0.5, 1)
        self.assert_refused("singular", 1e-4, 0)
        self.assert_refused("not finite", 1e-4, "nan")
        self.new_loads(7)
        self.assert_refused("the right-hand side is 7 by 2, but there are 1500 points", 1e-4, 1)
        self.points[9, 1] = np.inf
        self.points.tofile(self.folder / "points")
        self.new_loads()
        self.assert_refused("point 9 is not finite", 1e-4, 1)

    def test_the_example_interpolates(self) -> None:
        done = self.run_program(BUILD / "bin/kriging", 5000)
        self.assertAlmostEqual(float(done.stdout), 0.4 * (1 - 0.5**2), delta=1e-4)

    def test_the_check_for_varying_tasks_finds_none_in_the_library(self) -> None:
        example = (BUILD / "bin/kriging", 1000)
        plain = self.run_program(*example).stdout
        for command in (example, (*CLUSTER[:5], "--", *example)):
            done = self.run_program("env", "TROTH_CHECK=1", *command)
            self.assertEqual((done.returncode, done.stdout), (0, plain), done.stderr)


if __name__ == "__main__":
    unittest.main()
