"""Generated kernels and points against dense solves: kernels_test.py BUILD_FOLDER.

A solution that is called good must be within its tolerance, and these regular systems must all be solved.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import numpy as np

BUILD = Path(sys.argv.pop(1)).resolve()
PROGRAM = BUILD / "tests/hmatrix_table_program"
SEEDS = range(int(os.environ.get("TROTH_TEST_SEEDS", "1")))

# Of the distance over a length.
RADIAL = {
    "wendland": lambda s: np.maximum(1 - s, 0) ** 4 * (4 * s + 1),
    "spherical": lambda s: np.where(s < 1, 1 - 1.5 * s + 0.5 * s**3, 0),
    "gaussian": lambda s: np.exp(-s * s),
    "exponential": lambda s: np.exp(-s),
    "matern": lambda s: (1 + s) * np.exp(-s),
    "multiquadric": lambda s: 1 / np.sqrt(1 + s * s),
}


def square(random: np.random.Generator, count: int, repeats: int = 1) -> np.ndarray:
    return np.repeat(random.uniform(size=(count // repeats, 3)) * [1, 1, 0], repeats, axis=0)


POINTS = {
    "square": square,
    "repeated": lambda random, count: square(random, count, random.choice([3, 5, 10])),
    "line": lambda random, count: square(random, count) * [1, 0, 0],
    "cube": lambda random, count: random.uniform(size=(count, 3)),
    "clumps": lambda random, count: square(random, count, 100) + random.normal(size=(count, 3)) * 0.01,
    "lattice": lambda random, count: np.c_[np.arange(count) % 40, np.arange(count) // 40, np.zeros(count)] / 40,
}


def distances(points: np.ndarray) -> np.ndarray:
    return np.sqrt(sum((axis[:, None] - axis) ** 2 for axis in points.T))


def radial(name: str, points: np.ndarray, length: float, nugget: float) -> np.ndarray:
    return RADIAL[name](distances(points) / length) + nugget * np.eye(len(points))


class TableCase(unittest.TestCase):
    WORDS: tuple[str, ...] = ()

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_program(self, points: np.ndarray, matrix: np.ndarray, loads: np.ndarray,
                    *arguments: object, cluster: str = "") -> subprocess.CompletedProcess[str]:
        for name, array in (("points", points), ("matrix", matrix), ("loads", loads)):
            array.tofile(self.folder / name)
        inputs = [f"--input={name}" for name in ("points", "matrix", "loads")]
        start = [BUILD / "bin/troth", "run", "--nodes=1", "--workers=1", *inputs, *cluster.split(), "--"]
        command = [*(start if cluster else []), PROGRAM, *map(str, arguments), *self.WORDS]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True,
                              timeout=300, env={**os.environ, "TROTH_WORKERS": "2"})

    def check(self, points: np.ndarray, matrix: np.ndarray, tolerance: float, *options: object,
              scale: float = 1, size: float = 1) -> None:
        loads = np.sin(3 * points[:, 0]) + points[:, 0] ** 2 * (1 - points[:, 1] ** 2)
        done = self.run_program(points, size * matrix, scale * loads, tolerance, *(options or (64, 1024)))
        self.assert_solved(done, np.linalg.solve(matrix, loads), tolerance, size, scale)

    def assert_solved(self, done: subprocess.CompletedProcess[str], exact: np.ndarray, tolerance: float,
                      size: float = 1, scale: float = 1) -> None:
        self.assertEqual(done.returncode, 0, done.stderr)
        error = np.linalg.norm(np.fromfile(self.folder / "x") * size / scale - exact) / np.linalg.norm(exact)
        self.assertLessEqual(float(done.stdout), tolerance)
        self.assertLess(error, tolerance)


class Kernels(TableCase):
    def test_every_kernel_on_every_kind_of_points(self) -> None:
        for seed in SEEDS:
            random = np.random.default_rng(seed)
            for name in RADIAL:
                for kind, scatter in POINTS.items():
                    length, nugget = 10 ** random.uniform([-2, -4], [0, 0])
                    tolerance = random.choice([1e-2, 1e-3, 1e-4, 1e-6])
                    cuts = random.choice([16, 32, 64]), random.choice([256, 1024])
                    with self.subTest(seed=seed, case=(name, kind, length, nugget, tolerance, cuts)):
                        points = scatter(random, 900)
                        self.check(points, radial(name, points, length, nugget), tolerance, *cuts)

    def test_a_support_that_only_touches_the_corners_of_far_blocks(self) -> None:
        points = square(np.random.default_rng(1), 1500)
        self.check(points, radial("wendland", points, 0.06, 0.1), 1e-6, 16, 256)

    def test_components_that_do_not_meet(self) -> None:
        points = square(np.random.default_rng(2), 1503, 3)
        part = np.arange(len(points)) % 3
        offsets = (points[:, None] - points)[np.arange(len(points)), :, part]
        squares = distances(points) ** 2 + 0.005**2
        stokeslets = ((part[:, None] == part) * (squares + 0.005**2) - offsets * offsets.T) / squares**1.5
        self.check(points, stokeslets + 10 * np.eye(len(points)), 1e-4, 32, 256)

    def test_spikes_and_jumps_between_far_points(self) -> None:
        random = np.random.default_rng(3)
        points = square(random, 1500)
        smooth = radial("exponential", points, 0.1, 1)
        spikes = np.zeros_like(smooth)
        spikes[random.integers(1500, size=5), random.integers(1500, size=5)] = 0.3
        for name, rough in (("spikes", spikes), ("jump", 0.002 * (distances(points) < 0.5))):
            with self.subTest(name):
                self.check(points, smooth + rough, 1e-6, 32, 256)

    def test_factors_that_hardly_correct_one_direction(self) -> None:
        for seed in range(16):
            with self.subTest(seed=seed):
                points = POINTS["line"](np.random.default_rng(seed), 750)
                self.check(points, radial("exponential", points, 10, 1e-5), 1e-3)

    def test_a_leaf_that_is_singular_in_single_precision(self) -> None:
        points = square(np.random.default_rng(4), 1000)
        points[1] = points[0] + 1e-9
        self.check(points, radial("exponential", points, 0.1, 0), 1e-2, 16, 256)

    def test_a_singular_leaf_is_refused_even_where_the_load_is_zero(self) -> None:
        points = square(np.random.default_rng(5), 300)
        matrix = np.diag(np.r_[0.0, np.ones(299)])
        done = self.run_program(points, matrix, 1.0 * (distances(points)[0] > 0.7), 1e-4, 16, 256)
        self.assertEqual(done.returncode, 1)
        self.assertIn("singular", done.stderr)

    def test_a_loose_tolerance_solves_what_a_tight_one_does(self) -> None:
        points = square(np.random.default_rng(6), 1200)
        for tolerance in (1e-2, 1e-4, 1e-6):
            with self.subTest(tolerance=tolerance):
                self.check(points, radial("multiquadric", points, 0.1, 1e-5), tolerance, 32, 256)

    def test_a_nugget_that_is_only_a_jitter(self) -> None:
        for name, length, nugget in (("matern", 0.08, 1e-9), ("gaussian", 0.37, 1e-8)):
            with self.subTest(name):
                points = square(np.random.default_rng(10), 600, 3)
                self.check(points, radial(name, points, length, nugget), 1e-3, 32, 256)

    def test_rounding_in_the_residual_is_no_part_of_the_error(self) -> None:
        # Whole numbers, so that the solution is known exactly. A dense solve misses the tolerance.
        random = np.random.default_rng(11)
        points = square(random, 600)
        matrix = np.round(2.0**28 * radial("gaussian", points, 0.5, 0)) + 32 * np.eye(600)
        exact = random.integers(-9, 10, 600)
        done = self.run_program(points, matrix, matrix @ exact, 1e-10, 32, 256)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertLess(np.linalg.norm(np.fromfile(self.folder / "x") - exact), 1e-10 * np.linalg.norm(exact))

    def test_a_cluster_gives_the_same_bits_through_finer_factors_and_many_loads(self) -> None:
        random = np.random.default_rng(9)
        points = square(random, 1200)
        system = points, radial("multiquadric", points, 0.1, 1e-5), random.normal(size=(300, 1200))
        solutions = []
        for cluster in ("", "--machines=3", "--machines=4 --memory=100M"):
            done = self.run_program(*system, 1e-2, 32, 256, cluster=cluster)
            self.assertEqual(done.returncode, 0, done.stderr)
            solutions.append((self.folder / "x").read_bytes())
            (self.folder / "x").unlink()
        self.assertEqual(len(set(solutions)), 1)

    def test_narrow_periodic_and_scaled_kernels(self) -> None:
        for seed in SEEDS:
            random = np.random.default_rng(seed)
            points = square(random, 1200)
            rows = np.where(random.uniform(size=(1200, 1)) < 0.01, 1000, 1)
            for name, matrix in (("narrow", radial("gaussian", points * [1, 30, 1], 0.2, 0.01)),
                                 ("periodic", radial("gaussian", np.sin(points * 20), 0.3, 0.1)),
                                 ("scaled", rows * radial("exponential", points, 0.1, 0.1))):
                with self.subTest(name, seed=seed):
                    self.check(points, matrix, 1e-4, 32, 256)

    def test_loads_whose_squares_are_no_doubles(self) -> None:
        points = square(np.random.default_rng(7), 600)
        for scale in (1e-170, 1e160):
            with self.subTest(scale=scale):
                self.check(points, radial("multiquadric", points, 0.1, 1e-3), 1e-4, 16, 256, scale=scale)

    def test_entries_whose_squares_are_no_doubles(self) -> None:
        points = square(np.random.default_rng(7), 600)
        for size in (1e-200, 1e-140, 1e-129, 1e144, 1e160, 1e200):
            with self.subTest(size=size):
                self.check(points, radial("exponential", points, 0.2, 1e-2), 1e-4, 16, 256, size=size)

    def test_a_huge_penalty_on_part_of_the_diagonal_does_not_scale_the_rest(self) -> None:
        points = square(np.random.default_rng(7), 600)
        penalty = np.diag(1e146 * (points.sum(axis=1) < 0.5))
        self.check(points, radial("exponential", points, 0.2, 1e-2) + penalty, 1e-6, 16, 256)

    def test_a_solution_too_small_for_doubles_is_refused(self) -> None:
        points = square(np.random.default_rng(7), 600)
        done = self.run_program(points, 1e150 * radial("exponential", points, 0.2, 1e-2), np.full(600, 1e-200),
                                1e-4, 16, 256)
        self.assertEqual(done.returncode, 1)
        self.assertIn("a double cannot hold it", done.stderr)

    def test_identity_rows_do_not_keep_the_rest_from_being_scaled(self) -> None:
        points = square(np.random.default_rng(7), 600)
        fixed = points[:, 0] > 0.95
        matrix = np.where(fixed[:, None], np.eye(600), radial("exponential", points, 0.2, 1e-2))
        loads = np.sin(3 * points[:, 0]) + 1.5
        for size in (1e-200, 1e-140, 1e160):
            with self.subTest(size=size):
                weights = np.where(fixed, 1, size)
                done = self.run_program(points, weights[:, None] * matrix, weights * loads, 1e-6, 16, 256)
                self.assert_solved(done, np.linalg.solve(matrix, loads), 1e-6)
        # Scaled as the matrix is, these rows' loads would vanish, though they matter as much as the others.
        done = self.run_program(points, weights[:, None] * matrix, weights * loads * 1e-170, 1e-6, 16, 256)
        self.assert_solved(done, np.linalg.solve(matrix, loads), 1e-6, scale=1e-170)

    def test_the_tail_of_a_pulse_may_vanish_beside_a_huge_matrix(self) -> None:
        points = square(np.random.default_rng(7), 600)
        matrix = radial("exponential", points, 0.2, 1e-2)
        pulse = radial("gaussian", points, 0.03, 0)[0]
        done = self.run_program(points, 1e150 * matrix, pulse, 1e-6, 16, 256)
        self.assert_solved(done, np.linalg.solve(matrix, pulse), 1e-6, 1e150)
        done = self.run_program(points, 1e150 * matrix, np.r_[pulse, 1e-200 * pulse], 1e-6, 16, 256)
        self.assertIn("a double cannot hold it", done.stderr)

    def test_factors_are_refused_if_any_one_entry_differs(self) -> None:
        points = square(np.random.default_rng(8), 600)
        matrix = radial("gaussian", points, 0.02, 0.1)
        self.check(points, matrix, 1e-4, 32, 256, "save")
        self.check(points, matrix, 1e-4, 32, 256, "factors")
        matrix[123, 456] += 1e-9
        done = self.run_program(points, matrix, points[:, 0], 1e-4, 32, 256, "factors")
        self.assertEqual(done.returncode, 1)
        self.assertIn("another matrix", done.stderr)

    def test_factors_in_the_first_format_still_solve(self) -> None:
        # Release e7665cb saved the file from these arguments. Each entry is rounded alike everywhere.
        points = np.c_[np.arange(100.0), np.zeros((100, 2))]
        shutil.copy(Path(__file__).with_name("format-1.hlu"), self.folder / "factors")
        self.check(points, 1 / (1 + distances(points)), 1e-4, 16, 256, "factors")
        done = self.run_program(points, 1 / (2 + distances(points)), points[:, 0], 1e-4, 16, 256, "factors")
        self.assertIn("another matrix", done.stderr)

    def test_factors_in_the_first_format_are_known_by_their_unscaled_entries(self) -> None:
        # That file, with the fingerprint that its release gives the larger matrix.
        points = np.c_[np.arange(100.0), np.zeros((100, 2))]
        saved = Path(__file__).with_name("format-1.hlu").read_bytes()
        (self.folder / "factors").write_bytes(saved[:8] + bytes.fromhex("f09e36e300d9f6d6") + saved[16:])
        self.check(points, 1 / (1 + distances(points)), 1e-4, 16, 256, "factors", size=2.0**490)


class Once(Kernels):
    """The same systems, each checked against its entries and not by a proof."""

    WORDS = ("once",)


class Further(TableCase):
    def apply(self, points: np.ndarray, matrix: np.ndarray, columns: np.ndarray,
              *arguments: object) -> tuple[np.ndarray, float]:
        done = self.run_program(points, matrix, columns.T, *arguments)
        self.assertEqual(done.returncode, 0, done.stderr)
        return np.fromfile(self.folder / "x").reshape(columns.T.shape).T, float(done.stdout)

    def has_read_entries(self) -> bool:
        return (self.folder / "reads").read_bytes() != b"\0"

    def test_even_the_worst_load_is_within_its_bound_and_reads_no_entry(self) -> None:
        for seed in SEEDS:
            random = np.random.default_rng(seed)
            for name, kind in zip(RADIAL, random.permutation(list(POINTS))):
                points = POINTS[kind](random, 600)
                length, nugget = 10 ** random.uniform([-1.5, -3], [0, 0])
                matrix = radial(name, points, length, nugget) * random.uniform(1, 5, 600)
                tolerance = random.choice([1e-2, 1e-3, 1e-4, 1e-6])
                for words, system in (((), matrix), (("adjoint",), matrix.T)):
                    with self.subTest(seed=seed, case=(name, kind, length, nugget, tolerance, words)):
                        errors = self.apply(points, matrix, system, tolerance, 16, 256, *words)[0] - np.eye(600)
                        worst = np.linalg.svd(errors)[2][0]
                        found, bound = self.apply(points, matrix, system @ worst, tolerance, 16, 256, *words)
                        self.assertLessEqual(bound, tolerance)
                        self.assertLess(np.linalg.norm(found - worst), bound)
                        self.assertFalse(self.has_read_entries())

    def test_a_product_is_within_the_tolerance_even_where_it_cancels_most(self) -> None:
        random = np.random.default_rng(1)
        points = square(random, 600)
        matrix = radial("multiquadric", points, 0.1, 1e-3) * random.uniform(1, 5, 600)
        operands = np.linalg.svd(matrix)[2][[0, -1]].T
        exact = matrix @ operands
        for size, *words in ((1,), (1e200,), (1, "once")):
            found = self.apply(points, size * matrix, operands, 1e-4, 16, 256, "multiply", *words)[0] / size
            np.testing.assert_array_less(np.linalg.norm(found - exact, axis=0), 1e-4 * np.linalg.norm(exact, axis=0))
            self.assertEqual(self.has_read_entries(), bool(words))

    def test_columns_that_would_lose_their_digits_are_refused(self) -> None:
        points = square(np.random.default_rng(3), 100)
        matrix = radial("exponential", points, 0.1, 1)
        for scale, *words in ((1e-100, "multiply"), (1e100, "adjoint"), (1e100,)):
            for size, entry in ((1, 1e-322), (scale, 1e-222)):
                run = self.run_program(points, size * matrix, np.full((100, 1), entry), 1e-4, 16, 256, *words)
                self.assertNotEqual(run.returncode, 0)
                self.assertIn("so near zero", run.stderr)

    def test_columns_that_barely_keep_their_digits_are_refused_or_right(self) -> None:
        points = square(np.random.default_rng(3), 100)
        matrix = radial("exponential", points, 0.1, 1)
        for power, *words in ((1, "multiply"), (-1, "adjoint"), (-1,)):
            for size, entry in ((1, 1e-319), (1e-100**power, 1e-221)):
                run = self.run_program(points, size * matrix, np.full((100, 1), entry), 1e-4, 16, 256, *words)
                if run.returncode:
                    self.assertIn("so near zero", run.stderr)
                    continue
                found = np.fromfile(self.folder / "x").astype(np.longdouble) / entry / size**power
                exact = np.linalg.matrix_power(matrix, power).sum(axis=1)  # it is symmetric
                self.assertLess(np.linalg.norm(found - exact), 1e-4 * np.linalg.norm(exact))

    def test_noise_in_a_kernel_is_not_kept(self) -> None:
        points = square(np.random.default_rng(3), 2000) * [8, 1, 0]
        self.check(points, radial("exponential", points, 3, 0.1).astype(np.float32).astype(float), 1e-4, 64, 256)
        self.assertTrue(self.has_read_entries())

    def test_spikes_that_sampling_misses_are_kept(self) -> None:
        random = np.random.default_rng(3)
        points = square(random, 1500)
        matrix = radial("exponential", points, 0.1, 1)
        matrix[random.integers(1500, size=5), random.integers(1500, size=5)] = 0.3
        self.check(points, matrix, 1e-4, 32, 256)
        self.assertFalse(self.has_read_entries())

    def test_no_proof_is_trusted_beyond_the_digits_of_doubles(self) -> None:
        # Whole numbers, so that the solutions are known exactly. The sums of the second never cancel.
        random = np.random.default_rng(2)
        points = square(random, 600)
        matrix = np.round(2.0**22 * radial("gaussian", points, 0.5, 0)) * random.integers(1, 4, 600) + 32 * np.eye(600)
        exact = np.c_[random.integers(-9, 10, 600), np.ones(600)]
        reads = set()
        for tolerance in 10.0 ** -np.arange(3, 11):
            for words, system in (((), matrix), (("adjoint",), matrix.T)):
                with self.subTest(tolerance=tolerance, words=words):
                    found = self.apply(points, matrix, system @ exact, tolerance, 32, 256, *words)[0]
                    np.testing.assert_array_less(np.linalg.norm(found - exact, axis=0),
                                                 tolerance * np.linalg.norm(exact, axis=0))
                    reads.add(self.has_read_entries())
        self.assertEqual(reads, {False, True})


if __name__ == "__main__":
    unittest.main()
