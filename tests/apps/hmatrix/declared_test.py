"""Kernels that are declared smooth, though samples miss what matters in them: declared_test.py BUILD_FOLDER.

Each of TROTH_TEST_SEEDS after the first also draws a system of over 65,536 points.
"""

import os
import shutil
import subprocess
import unittest
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path

import numpy as np

from kernels_test import BUILD, POINTS, SEEDS, TableCase, distances, square

# Of the squared distance over the length, with the distance at which it is below 1e-17.
SHORT = {"gaussian": (lambda s: np.exp(-s), 6.3),
         "screened": (lambda s: np.exp(4 - 4 * np.sqrt(1 + s)) / np.sqrt(1 + s), 10.2)}


def sparse_product(points: np.ndarray, kind: str, length: float) -> Callable[[np.ndarray], np.ndarray]:
    kernel, reach = SHORT[kind]
    order = np.argsort(points[:, 0])
    sites = points[order] / length
    parts = []
    for first in range(0, len(sites), 256):
        rows = sites[first:first + 256]
        low, high = np.searchsorted(sites[:, 0], [rows[0, 0] - reach, rows[-1, 0] + reach])
        squares = sum((rows[:, None, axis] - sites[low:high, axis]) ** 2 for axis in range(2))
        i, j = np.nonzero(squares < reach**2)
        parts.append((order[first + i], order[low + j], kernel(squares[i, j])))
    targets, sources, entries = map(np.concatenate, zip(*parts))
    return lambda x: np.bincount(targets, entries * x[sources]) + 0.1 * x


def conjugate_gradients(times: Callable[[np.ndarray], np.ndarray], load: np.ndarray) -> np.ndarray:
    x, rest, direction = 0 * load, load, load
    while rest @ rest > 1e-30 * (load @ load):
        image = times(direction)
        step = rest @ rest / (direction @ image)
        x, rest, before = x + step * direction, rest - step * image, rest @ rest
        direction = rest + rest @ rest / before * direction
    return x


class Large(TableCase):
    def check_sparse(self, points: np.ndarray, kind: str, length: float, tolerance: float, *words: str) -> None:
        load = np.sin(points[:, 0] / 20) + 1
        points.tofile(self.folder / "points")
        load.tofile(self.folder / "loads")
        done = subprocess.run([BUILD / "tests/hmatrix_short_range", kind, str(length), str(tolerance), *words],
                              cwd=self.folder, capture_output=True, text=True, env=os.environ | {"TROTH_WORKERS": "4"})
        times = sparse_product(points, kind, length)
        self.assert_solved(done, conjugate_gradients(times, load), tolerance)
        self.assertLess(np.linalg.norm(np.fromfile(self.folder / "product") - times(load)),
                        tolerance * np.linalg.norm(times(load)))

    def test_a_well_conditioned_matrix_is_not_called_singular(self) -> None:
        self.check_sparse(square(np.random.default_rng(0), 20_000) * 20_000**0.5, "gaussian", 0.3, 1e-4)

    def test_a_proof_misses_no_entry_at_any_size(self) -> None:
        self.check_sparse(square(np.random.default_rng(3), 66_000) * 66_000**0.5, "gaussian", 0.5, 1e-7)
        for seed in SEEDS[1:]:
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                points = square(random, random.integers(65_537, 70_000)) * 260
                if random.integers(2):
                    points[:, 1] = 3 * np.round(points[:, 1] / 3)  # along survey lines
                self.check_sparse(points, random.choice(list(SHORT)), random.uniform(0.3, 1),
                                  10.0 ** -random.integers(3, 10), *["once"] * random.integers(2))


class Small(TableCase):
    WORDS = ("smooth",)

    def test_drawn_systems_are_within_their_tolerance_or_beyond_a_double(self) -> None:
        for seed in range(24 * len(SEEDS)):
            with self.subTest(seed=seed):
                self.check_drawn(np.random.default_rng(seed))

    def check_drawn(self, random: np.random.Generator) -> None:
        points = POINTS[random.choice(list(POINTS))](random, 900)
        points[:9] = points[9:18] + 10 ** random.uniform(-12, -3)
        kernel, _ = SHORT[random.choice(list(SHORT))]
        matrix = kernel((distances(points) / random.uniform(0.005, 0.03)) ** 2) + 0.1 * np.eye(900)
        matrix *= random.uniform(1, 3, 900)
        size, power = random.choice([0, 0, -700, -330, 330, 700]), random.choice([0, 0, -1070, -830, 830, 1015])
        load = np.round(random.normal(size=900) * 9)
        verb, exact, exponent = [((), np.linalg.solve(matrix, load), power - size),
                                 (("adjoint",), np.linalg.solve(matrix.T, load), power - size),
                                 (("multiply",), matrix @ load, power + size)][random.integers(3)]
        tolerance = 10.0 ** -random.integers(2, 12)
        done = self.run_program(points + 10 ** random.uniform(0, 7), np.ldexp(matrix, size), np.ldexp(load, power),
                                tolerance, 16, 256, *verb, *["once"] * random.integers(2))
        if done.returncode != 0:
            self.assertIn("so near zero" if exponent < 0 else "too large for a double", done.stderr)
        with np.errstate(over="ignore"):
            found = np.fromfile(self.folder / "x") if done.returncode == 0 else np.ldexp(exact, exponent)
        error = np.linalg.norm(np.ldexp(found, -exponent) - exact) / np.linalg.norm(exact)
        self.assertTrue(error < tolerance if done.returncode == 0 else error > tolerance / 3, (error, done.stderr))

    def test_factors_are_refused_if_any_one_far_entry_differs(self) -> None:
        points = np.c_[np.arange(600.0), np.zeros((600, 2))]
        matrix = 1 / (1 + distances(points))
        self.check(points, matrix, 1e-4, 32, 256, "save")
        self.check(points, matrix, 1e-4, 32, 256, "factors")
        matrix[5, 590] += 1e-9
        self.assertIn("another matrix", self.run_program(points, matrix, points[:, 0], 1e-4, 32, 256, "factors").stderr)

    def test_factors_that_180993d5_saved_still_solve(self) -> None:
        self.assert_still_solve("180993d5-smooth.hlu")

    def test_factors_that_6777516b_saved_still_solve(self) -> None:
        self.assert_still_solve("6777516b-smooth.hlu")

    def assert_still_solve(self, file: str) -> None:
        points = np.c_[np.arange(260.0), np.zeros((260, 2))]
        shutil.copy(Path(__file__).with_name(file), self.folder / "factors")
        self.check(points, 1 / (1 + distances(points)), 1e-2, 16, 1024, "factors")
        done = self.run_program(points, 1 / (2 + distances(points)), points[:, 0], 1e-2, 16, 1024, "factors")
        self.assertIn("another matrix", done.stderr)

    def test_factors_of_earlier_releases_are_refused_if_far_entries_differ(self) -> None:
        # Their fingerprints have only the first row, and the diagonal or the panels on it.
        for file, count, tolerance in (("180993d5-panels.hlu", 260, 1e-3), ("format-1.hlu", 100, 1e-4)):
            points = np.c_[np.arange(count), np.zeros((count, 2))]
            matrix = 1 / (1 + distances(points))
            shutil.copy(Path(__file__).with_name(file), self.folder / "factors")
            self.check(points, matrix, tolerance, 16, 256, "factors")
            matrix[-32:, :32] *= 1 + 300 * tolerance
            done = self.run_program(points, matrix, points[:, 0], tolerance, 16, 256, "factors")
            self.assertIn("another matrix", done.stderr)

    def test_rows_and_columns_of_any_size_are_evened(self) -> None:
        for seed in range(12 * len(SEEDS)):
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                points = square(random, 600)
                even = (1 + (points[:, :1] - points[:, 0]) / 2) / (0.01 + distances(points))
                is_scaled = random.random((2, 600)) < 0.1 ** (seed % 3)
                rows, columns = 2.0 ** (random.integers(-200, 200, (2, 600)) * is_scaled)
                matrix, load = rows[:, None] * even * columns, random.normal(size=600)
                tolerance, adjoint = 10.0 ** -random.integers(2, 10), seed % 2
                done = self.run_program(points, matrix.T if adjoint else matrix, rows * load, tolerance, 32, 256,
                                        *["adjoint"] * adjoint)
                self.assert_solved(done, np.linalg.solve(even, load) / columns, tolerance)

    def test_so_is_a_huge_row_or_column_of_a_kernel_of_short_range(self) -> None:
        points = square(np.random.default_rng(0), 600)
        even = np.maximum(1 - distances(points) / 0.3, 0) ** 2 + np.eye(600)
        huge, load = np.where(np.arange(600) == 7, 1e20, 1), np.sin(9 * points[:, 0])
        for rows, columns in ((huge, np.ones(600)), (np.ones(600), huge)):
            done = self.run_program(points, rows[:, None] * even * columns, rows * load, 1e-4, 64, 1024)
            self.assert_solved(done, np.linalg.solve(even, load) / columns, 1e-4)

    def test_so_are_huge_rows_and_columns_together(self) -> None:
        random = np.random.default_rng(0)
        points = square(random, 600)
        near = np.maximum(1 - distances(points) / 0.3, 0) ** 2
        seventh, eighth = (np.where(np.arange(600) == line, 1e20, 1) for line in (7, 8))
        half, load = np.where(points[:, 0] < 0.5, 1e20, 1), np.sin(9 * points[:, 0])
        cases = [(seventh, seventh), (seventh, eighth), (half, half), (half, 1 / half),
                 10 ** random.uniform(-60, 60, (2, 600))]
        for case, (rows, columns) in enumerate(cases):
            for skewed_adjoint in (0, 1):
                with self.subTest(case=case, skewed_adjoint=skewed_adjoint):
                    even = near * (1 + skewed_adjoint * (points[:, :1] - points[:, 0])) + np.eye(600)
                    matrix = rows[:, None] * even * columns
                    done = self.run_program(points, matrix.T if skewed_adjoint else matrix, rows * load, 1e-4, 64, 256,
                                            *["adjoint"] * skewed_adjoint)
                    self.assert_solved(done, np.linalg.solve(even, load) / columns, 1e-4)

    def assert_three_are_solved(self, matrix: list[list[float]], load: list[float], *words: str) -> None:
        rows = [[Fraction(value) for value in (*row, last)] for row, last in zip(matrix, load)]
        for k in range(3):
            pivot = [value / rows[k][k] for value in rows[k]]
            rows = [pivot if i == k else [v - row[k] * w for v, w in zip(row, pivot)] for i, row in enumerate(rows)]
        table = np.array(matrix).T if "adjoint" in words else np.array(matrix)
        done = self.run_program(np.arange(3.0)[:, None] * [1, 0, 0], table, np.array(load), 1e-4, 64, 256, *words)
        self.assert_solved(done, np.array([float(row[3]) for row in rows]), 1e-4)

    def test_a_faint_row_is_not_lost_in_the_rounding_of_a_huge_one(self) -> None:
        self.assert_three_are_solved([[1, 1e-9, 8e-48], [700, 2e12, 2e-26], [4e12, 2e21, 4e59]],
                                     [1, 1e12, -7e58], "adjoint")
        self.assert_three_are_solved([[0.9, 8e-10, 2e-47], [1e3, 1e12, 1e-26], [2e12, 2e21, 3e59]],
                                     [-1, 2e12, -4e58], "adjoint")

    def test_an_unknown_that_the_loads_last_digit_decides_is_refused(self) -> None:
        points = square(np.random.default_rng(1), 600)
        matrix = 1 / (0.01 + distances(points)) * np.r_[1e-30, np.ones(599)]
        self.assertIn("ill-conditioned", self.run_program(points, matrix, matrix[:, 5] / 3, 1e-4, 32, 256).stderr)


if __name__ == "__main__":
    unittest.main()
