"""Systems whose rows or columns differ greatly in size are solved rightly or refused: uneven_test.py BUILD_FOLDER."""

import unittest

import numpy as np

from kernels_test import SEEDS, TableCase, distances, radial, square
from uneven_draws import FAMILIES, System, draw


def listed(matrix: list[list[float]], load: list[float], *words: str) -> System:
    return System(np.arange(len(load))[:, None] * [1.0, 0, 0], np.array(matrix), np.array(load), 1e-4, list(words))


class Uneven(TableCase):
    def is_solved(self, system: System) -> bool:
        """It fails unless the system is solved rightly or refused."""
        table = system.matrix.conj().T if "adjoint" in system.words else system.matrix
        done = self.run_program(system.points, table, system.load, system.tolerance, 16, 256, *system.words)
        if done.returncode != 0:
            self.assertIn("ill-conditioned", done.stderr)
            return False
        exact = system.solution()
        error = np.fromfile(self.folder / "x", exact.dtype) - exact
        self.assertLess(np.linalg.norm(error), system.tolerance * np.linalg.norm(exact))
        return True

    def test_drawn_systems_are_right_and_few_are_refused(self) -> None:
        for family in FAMILIES:
            solved = []
            for seed in range(len(SEEDS) * (10 if "large" in family else 40)):
                with self.subTest(family, seed=seed):
                    solved.append(self.is_solved(draw(family, seed)))
            self.assertGreaterEqual(np.mean(solved), 0.6, family)

    def test_an_adjoint_loses_no_faint_row(self) -> None:
        self.is_solved(listed([[1.1e-5, -2.4e6, 4.6e-55], [-1.4e-17, 4.8e25, 5.8e-33], [5e-7, -5.9e29, -7.4e51]],
                              [-5e6, 1e26, -3.8e52], "adjoint"))

    def test_a_faint_column_is_noticed_by_factors_that_are_better_than_floats(self) -> None:
        self.is_solved(listed([[6.100765685473583e66, 4440724494672412.0, 4.759379198344434e52],
                               [2.3286299783594286e98, 1.1607225394224038e83, 4.713023128126337e92],
                               [1.2622941468792647e70, 9.554501597862847e33, 5.32172646693105e90]],
                              [-7.720039888219258e66, -2.9466981779672295e98, 2.1992555806407223e89]))

    def test_a_proof_does_not_take_an_adjoint_to_round_as_the_plain_system_does(self) -> None:
        self.is_solved(listed([[-7.26688335173719e-19, -1], [-3.5376647276475644e-19, -1]],
                              [0.24689671717120304] * 2, "adjoint"))
        self.is_solved(draw("columns", 10483))

    def test_evening_magnifies_no_rounding_at_the_loosest_tolerance(self) -> None:
        for family, seed in (("entries", 1161), ("columns", 4600), ("large columns", 10016)):
            with self.subTest(family):
                self.assertTrue(self.is_solved(draw(family, seed)))

    def test_rows_that_differ_only_with_their_number_of_entries_are_evened(self) -> None:
        points = square(np.random.default_rng(1), 1000)
        matrix = 2.0**15 * radial("exponential", points, 3, 0.1)
        matrix[:9] = np.eye(1000)[:9]
        self.check(points, matrix, 1e-4, 32, 256)

    def test_an_uneven_matrix_gets_no_proof_even_from_saved_factors(self) -> None:
        points = square(np.random.default_rng(2), 200)
        even, scales = 1 / (0.01 + distances(points)), np.r_[2.0**23, np.ones(199)]
        for matrix, reads in ((even, b"\0"), (even * scales, b"\1"), (even * scales[:, None], b"\1")):
            for word in ("save", "factors"):
                self.check(points, matrix, 1e-3, 32, 256, word)
                self.assertEqual((self.folder / "reads").read_bytes(), reads)


if __name__ == "__main__":
    unittest.main()
