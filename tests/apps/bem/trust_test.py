"""What troth-bem calls good is right, and what it refuses has that fault: trust_test.py FOLDER_OF_PROGRAMS.

TROTH_TEST_SEEDS multiplies the number of drawn systems.
"""

import os
import re
import shutil
import unittest
from pathlib import Path

import meshio
import numpy as np

from reference import corners_of, loose_triangles, sphere
from solver_test import AS_WAVENUMBERS, SOLVER, SolverCase, fields
from wide_reference import areas_of, error_of, length, wide_matrix, wide_solve

SEEDS = int(os.environ.get("TROTH_TEST_SEEDS", "1"))
METHODS = ("--method hlu", "--method patches --patch-size 256")
RELEASED = Path(__file__).with_name("180993d5")


def floor(random: np.random.Generator, side: int, gaps: tuple[float, ...] = ()) -> np.ndarray:
    """Cells of about 1 m. For each gap, a point comes that near to a neighbour, or to the side between two."""
    plan = np.mgrid[0:side, 0:side].reshape(2, -1).T + random.uniform(-0.1, 0.1, (side * side, 2))
    points = np.c_[plan, np.sin(plan[:, 0] / 3) / 2 - 5]
    for number, gap in enumerate(gaps):
        moved = (1 + 3 * number) * side + random.integers(1, side - 2)
        goal = points[[moved + side + 1, moved + side + random.integers(2)]].mean(axis=0)
        points[moved] = goal + gap * (points[moved] - goal)
    first = (side * np.arange(side - 1)[:, None] + np.arange(side - 1)).reshape(-1, 1)
    return points[np.r_[first + [0, side, side + 1], first + [0, side + 1, 1]]]


def cone(rings: int) -> np.ndarray:
    """Each ring of 16 cells is 0.3 times as large as the last."""
    turns = np.pi / 8 * (2 * np.arange(9) + np.arange(rings + 1)[:, None])
    points = np.dstack([np.cos(turns), np.sin(turns), 0 * turns + 0.3]) * 0.3 ** np.arange(rings + 1)[:, None, None]
    outer, inner = points[:-1], points[1:]
    return np.r_[np.stack([outer[:, :-1], outer[:, 1:], inner[:, :-1]], axis=2).reshape(-1, 3, 3),
                 np.stack([inner[:, :-1], outer[:, 1:], inner[:, 1:]], axis=2).reshape(-1, 3, 3)]


class TrustCase(SolverCase):
    def put(self, corners: np.ndarray, loads: np.ndarray | None = None) -> str:
        self.save(loose_triangles(corners.reshape(-1, 3)))
        (self.folder / "solution.npy").unlink(missing_ok=True)
        if loads is None:
            return "surface.msh"
        np.save(self.folder / "loads.npy", loads)
        return "surface.msh --rhs loads.npy"

    def assert_solves(self, arguments: str, tolerance: float, wavenumber: float = 0) -> dict[str, str]:
        result = self.solve(f"{arguments} --tolerance {tolerance}")
        corners = corners_of(meshio.read(self.folder / "solution.vtu"))
        heights = corners[:, :, 2].astype(np.longdouble).mean(axis=1)
        load = -np.exp(-1j * wavenumber * heights) if wavenumber else np.ones(len(corners))
        exact = wide_solve(wide_matrix(corners, wavenumber), load)
        self.assertLess(error_of(np.load(self.folder / "solution.npy"), exact), tolerance)
        return result


class Entries(TrustCase):
    def test_a_sounding_that_nearly_repeats_another(self) -> None:
        shutil.copy(RELEASED / "twin.xyz", self.folder)
        self.assert_solves("twin.xyz", 1e-6)

    def test_a_cell_too_thin_for_the_tolerance_is_named(self) -> None:
        corners = floor(np.random.default_rng(1), 9, (1e-8,))
        job = self.put(corners, wide_matrix(corners).sum(axis=1).astype(float))
        done = self.run_program(SOLVER, *job.split(), "--tolerance", 1e-11)
        self.assertEqual(done.returncode, 1)
        (cell,) = re.findall(r"cell (\d+) is so narrow", done.stderr)
        self.assertLess(areas_of(corners)[int(cell) - 1], 1e-7)

    def test_the_potentials_of_large_cells_may_cancel_on_tiny_ones(self) -> None:
        for rings, tolerance, is_solved in ((16, 1e-6, True), (16, 1e-9, False), (23, 1e-6, False)):
            with self.subTest(rings=rings, tolerance=tolerance):
                corners = cone(rings)
                load = np.eye(len(corners))[0]
                job = f"{self.put(corners, load)} --max-quadrature-error 0.9 --tolerance {tolerance}"
                if not is_solved:
                    self.assert_refused(job, "the last digits of the matrix")
                    continue
                said = float(self.solve(job)["error"])
                found = np.load(self.folder / "solution.npy")
                self.assertLess(error_of(found, wide_solve(wide_matrix(corners), load)), min(2 * said, tolerance))

    def test_bodies_far_from_the_origin_and_from_each_other_keep_their_digits(self) -> None:
        cells = floor(np.random.default_rng(2), 8)
        job = self.put(np.r_[cells + [512_000, 6_650_000, -4000], cells - [512_000, 6_650_000, 0]])
        self.assert_solves(job, 1e-12)
        self.assert_solves(f"{job} {AS_WAVENUMBERS} 0.5", 1e-12, 0.5)

    def test_soundings_along_lines_get_the_dense_solution_from_factors_of_low_rank(self) -> None:
        random = np.random.default_rng(3)
        x, y = np.mgrid[0:100, 0:5].reshape(2, -1) * [[4.0], [60]] + random.uniform(-0.5, 0.5, (2, 500))
        y += 3 * np.sin(x / 50 + y)
        np.savetxt(self.folder / "lines.xyz", np.c_[x + 512_000, y + 6_650_000, np.sin(x / 90 + y / 70) - 6], "%.3f")
        # The edges of the reaches would make it 50.
        self.assertLess(int(self.assert_solves("lines.xyz", 1e-4)["largest_rank"]), 35)
        self.assert_solves(f"lines.xyz {METHODS[1]}", 1e-4)
        self.assert_solves("lines.xyz", 1e-11)
        self.assert_solves(f"lines.xyz {AS_WAVENUMBERS} 0.02", 1e-7, 0.02)
        corners = corners_of(meshio.read(self.folder / "solution.vtu"))
        exact = wide_solve(wide_matrix(corners, exact=True), np.ones(len(corners)))
        said = float(self.solve("lines.xyz")["quadrature_error"])
        change = error_of(np.load(self.folder / "solution.npy"), exact, np.sqrt(areas_of(corners)))
        self.assertAlmostEqual(said / change, 1, delta=0.1)

    def test_products_are_right_where_the_edge_of_a_reach_crosses_blocks_of_many_panels(self) -> None:
        x, y = np.mgrid[0:200, 0:25].reshape(2, -1) * [[1.0], [20]]
        x += np.random.default_rng(4).uniform(-0.2, 0.2, len(x))
        np.savetxt(self.folder / "lines.xyz", np.c_[x + 512_000, y + 6_650_000, np.sin(x / 90 + y / 70) - 6], "%.3f")
        whole = self.solve("lines.xyz --panel-size 2048")
        expected = np.load(self.folder / "solution.npy")
        cut = self.solve("lines.xyz --method patches --patch-size 256")
        self.assertEqual((cut["method"], cut["quadrature_error"]), ("patches", whole["quadrature_error"]))
        self.assertLessEqual(int(cut["corrections"]), 2)
        self.assert_close(np.load(self.folder / "solution.npy"), expected, 1e-4)

    def test_factors_that_180993d5_saved_load_and_meet_their_tolerance(self) -> None:
        shutil.copytree(RELEASED, self.folder, dirs_exist_ok=True)
        # It printed these errors. Factors that were misread would be made again, with more digits.
        for job, wavenumber, error in (("grid.xyz --factors grid.hlu", 0, 6e-5),
                                       ("grid.xyz --factors grid-12Hz.hlu --frequency 12", 24 * np.pi / 1500, 1e-4)):
            result = self.assert_solves(f"{job} --leaf-size 16", 1e-3, wavenumber)
            self.assertAlmostEqual(float(result["error"]) / error, 1, delta=0.1)
        self.assert_solves("twin.xyz --factors twin.hlu --leaf-size 16", 1e-3)
        (self.folder / "solution.npy").unlink()
        self.assert_refused("grid.xyz --factors grid-12Hz.hlu --frequency 11 --leaf-size 16 --tolerance 1e-3",
                            "another matrix")

    def test_so_do_those_of_6777516b(self) -> None:
        shutil.copy(RELEASED / "grid.xyz", self.folder)
        shutil.copy(RELEASED.with_name("6777516b-grid.hlu"), self.folder / "grid.hlu")
        result = self.assert_solves("grid.xyz --factors grid.hlu --leaf-size 16", 1e-3)
        self.assertAlmostEqual(float(result["error"]) / 6e-5, 1, delta=0.1)


class Resonance(TrustCase):
    BALL = corners_of(sphere(3))

    def test_no_load_hides_it(self) -> None:
        centres = self.BALL.mean(axis=1)
        for load in (np.zeros(512), centres.prod(axis=1), np.cos(3.166 * centres[:, 2])):
            for method in METHODS:
                job = f"{self.put(self.BALL, load)} {method} {AS_WAVENUMBERS}"
                self.assert_refused(f"{job} 3.166", "resonance")
                self.solve(f"{job} 3")

    def test_the_second_radial_one_is_measured_as_well_as_the_first(self) -> None:
        load, weights = np.ones(512), np.sqrt(areas_of(self.BALL))
        for wavenumber in (6.3, 6.325, 6.33, 6.335, 6.36):
            with self.subTest(wavenumber=wavenumber):
                said = self.solve(f"{self.put(self.BALL, load)} --max-quadrature-error 9 {AS_WAVENUMBERS} {wavenumber}")
                exact = wide_solve(wide_matrix(self.BALL, wavenumber, exact=True), load)
                change = error_of(np.load(self.folder / "solution.npy"), exact, weights)
                self.assertGreater(1.3 * float(said["quadrature_error"]), min(change, 0.26))

    def test_no_other_body_hides_it(self) -> None:
        for others in (0.8 * self.BALL + [100, 0, 0], 0.3 * floor(np.random.default_rng(1), 50) - [0, 0, 3]):
            job = f"{self.put(np.r_[self.BALL, others])} {AS_WAVENUMBERS}"
            self.assert_refused(f"{job} 3.166", "resonance")
            self.solve(f"{job} 3")

    @staticmethod
    def floor_with_a_gap(side: int, gap: float) -> np.ndarray:
        cells = floor(np.random.default_rng(1), side)
        cells[..., 0] += (gap - 1) * (cells[..., 0] > side / 2 - 0.5)
        return cells

    def test_long_cells_across_a_gap_in_an_open_floor_are_none(self) -> None:
        cells = self.floor_with_a_gap(18, 4)
        said = self.assert_solves(f"{self.put(cells)} {AS_WAVENUMBERS} 0.85", 1e-4, 0.85)
        exact = wide_solve(wide_matrix(cells, 0.85, exact=True), -np.exp(-0.85j * cells[..., 2].mean(axis=1)))
        change = error_of(np.load(self.folder / "solution.npy"), exact, np.sqrt(areas_of(cells)))
        self.assertAlmostEqual(float(said["quadrature_error"]) / change, 1.1, delta=0.15)
        self.assert_refused(f"{self.put(self.floor_with_a_gap(18, 10))} {AS_WAVENUMBERS} 0.38", "cells are too long")

    def test_long_cells_hide_none(self) -> None:
        job = f"{self.put(np.r_[self.BALL, 0.27 * self.floor_with_a_gap(24, 4) - [0, 0, 3]])} {AS_WAVENUMBERS}"
        for wavenumber in (3.146, 3.155, 3.166):
            self.assert_refused(f"{job} {wavenumber}", "resonance")
        self.solve(f"{job} 3.08")


class Rings(TrustCase):
    def test_the_check_of_a_large_system_reads_the_entries_that_samples_miss(self) -> None:
        # 32 rings of 2,048 cells face each other in pairs, and each has one large cell behind it on its axis. That
        # cell sees all of the other ring alike, so no sample shows that its entry for the other large cell is wrong.
        turns = 0.3 * np.exp(2j * np.pi * np.arange(2048) / 2048)[:, None] * (1 + 0.002 * np.array([0, 1, 1j]))
        plan = np.r_[0.3 * np.exp(2j * np.pi * np.arange(3) / 3)[None], turns]
        ring = np.stack([-1.5 * (np.arange(2049) == 0)[:, None] + np.zeros(3), plan.real, plan.imag], axis=2)
        cells = np.concatenate([ring * [side, 1, 1] + [20 * pair - side, 0, 0]
                                for pair in range(16) for side in (1, -1)])
        # By symmetry, a ring has one density.
        firsts = (2049 * np.arange(32)[:, None] + [0, 1]).ravel()
        matrix = np.array([np.add.reduceat(wide_matrix(cells, rows=slice(i, i + 1))[0], firsts) for i in firsts])
        load = 1.0 * (np.arange(64) % 4 == 0)
        counts = np.tile([1, 2048], 32)
        self.solve(f"{self.put(cells, load.repeat(counts))} --tolerance 1e-5", TROTH_WORKERS="4")
        self.assertLess(error_of(np.load(self.folder / "solution.npy"), wide_solve(matrix, load).repeat(counts)), 1e-5)


class Range(TrustCase):
    def test_a_load_of_any_size_is_solved_if_a_double_holds_its_solution(self) -> None:
        cells = floor(np.random.default_rng(3), 8)
        load = np.c_[np.arange(98.0) + 100, np.ones(98)]
        for method in METHODS:
            for size, power in ((1e-20, -1074), (1e9, 1016)):
                job = self.put(size * cells, np.ldexp(load, [power, 0]))
                found = np.ldexp(self.densities(f"{job} {method}"), [-power, 0])
                self.assertLess(error_of(found, wide_solve(wide_matrix(size * cells), load)), 1e-4)
            for size, power, cause in ((1e3, -1064, "so near zero"), (1e-9, 1016, "too large")):
                self.assert_refused(f"{self.put(size * cells, np.ldexp(load, [0, power]))} {method}",
                                    f"column 2 of the result is {cause}")

    def test_loads_at_the_points_are_scaled_before_their_means_are_taken(self) -> None:
        cells = floor(np.random.default_rng(3), 8)
        load = 100.0 + np.arange(294) % 4
        for size, power in ((1e-20, -1074), (1e9, 1017)):
            usual = self.densities(self.put(size * cells, load))
            np.testing.assert_array_equal(self.densities(self.put(size * cells, np.ldexp(load, power))),
                                          np.ldexp(usual, power))

    def test_a_complex_load_is_judged_as_a_whole_and_so_is_its_field(self) -> None:
        cells = floor(np.random.default_rng(3), 8)
        usual = self.densities(self.put(cells))
        for value in (1 + 5e-324j, 1e-320 + 1e300j):
            self.assert_close(self.densities(self.put(cells, np.full(98, value))) / value, usual, 1e-4)
        (self.folder / "far.csv").write_text("x (m),y (m),z (m)\n1e20,0,0\n")
        self.assert_refused(f"{self.put(cells, np.full(98, 1e-303))} --receivers far.csv", "so near zero")


class Drawn(TrustCase):
    def draw_surface(self, random: np.random.Generator) -> tuple[np.ndarray, float]:
        bodies = [floor(random, 9, tuple(10 ** random.uniform(-9, -1, random.integers(3))))]
        radius = random.uniform(2.5, 6)
        for number in range(random.integers(3)):
            turn, _ = np.linalg.qr(random.normal(size=(3, 3)))
            ball = corners_of(sphere(2)) @ turn * radius * 10 ** (number * random.uniform(-4, 0))
            bodies.append(ball + [20 * number * 10 ** random.uniform(0, 3), 0, 10])
        resonance = (3.24 + random.uniform(-1, 1) * 10 ** random.uniform(-3, -0.5)) / radius
        wavenumber = random.choice([0, random.uniform(0.1, 0.7), resonance])
        corners = np.concatenate(bodies[random.integers(2):] or bodies)
        width = float(np.min(areas_of(corners) / np.ptp(corners, axis=1).max(axis=1)))
        offset = random.normal(size=3) * min(10 ** random.uniform(0, 7), 1e13 * width)
        scale = 10 ** random.choice([0, random.uniform(-20, 3)])
        return scale * (corners + offset), wavenumber / scale

    def check(self, random: np.random.Generator, corners: np.ndarray, wavenumber: float) -> str:
        places = corners.mean(axis=1) - corners[0, 0]
        phases = places @ np.linalg.qr(random.normal(size=(3, 2)))[0] * (wavenumber or 1 / abs(places).max())
        sizes = np.longdouble(2) ** random.choice([0, 0, 0, 0, 0, -1060, -1000, 900, 1020], 2)
        rounded = 2 * np.pi * wavenumber / (2 * np.pi)  # as the solver has it
        matrix = wide_matrix(corners, rounded)
        # A smooth potential, or that of a smooth density.
        loads = matrix @ np.exp(1j * phases) if random.integers(2) else np.exp(1j * phases)
        loads = (loads / abs(loads).max() * sizes * [random.integers(2), 1]).astype(complex)
        tolerance = 10.0 ** -random.integers(2, 13)
        job = f"{self.put(corners, loads)} --tolerance {tolerance} --leaf-size 16 {random.choice(METHODS)}"
        done = self.run_program(SOLVER, *(f"{job} {AS_WAVENUMBERS} {wavenumber!r}" if wavenumber else job).split())

        loads = loads / sizes
        exact = wide_solve(matrix, loads)
        integrated = wide_matrix(corners, wavenumber, exact=True)
        change = error_of(exact, wide_solve(integrated, loads), np.sqrt(areas_of(corners)))
        if done.returncode == 0:
            self.assertLess(error_of(np.load(self.folder / "solution.npy") / sizes, exact), tolerance, job)
            self.assertLessEqual(float(fields(done.stdout)["error"]), tolerance)
            self.assertLess(change, 0.13, done.stdout)  # the limit is on an estimate
            return "solved"
        if "inaccurate" in done.stderr:
            modes = np.linalg.eigvals(wide_solve(matrix, integrated - matrix).astype(complex)) if change < 0.04 else 1
            self.assertGreater(np.max(abs(modes)), 0.14, done.stderr)
            return "inaccurate"
        if "so narrow" in done.stderr:
            noises = np.longdouble(2.0**-52) * random.normal(size=(4, *matrix.shape))
            turns = rounded * length(places[:, None] - places)
            shaken = (wide_solve(matrix * (1 + noise * (1 + turns)), loads) for noise in noises)
            self.assertGreater(max(error_of(each, exact) for each in shaken), tolerance / 50, done.stderr)
            return "narrow"
        self.assertRegex(done.stderr, "so near zero|too large for a double")
        with np.errstate(all="ignore"):
            self.assertFalse(error_of((exact * sizes).astype(complex) / sizes, exact) < tolerance / 10, done.stderr)
        return "out of range"

    def test_each_is_within_its_tolerance_or_is_refused_for_a_true_reason(self) -> None:
        outcomes = []
        for seed in range(30 * SEEDS):
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                outcomes.append(self.check(random, *self.draw_surface(random)))
        self.assertGreater(outcomes.count("solved"), len(outcomes) / 3)
        self.assertEqual(set(outcomes), {"solved", "inaccurate", "narrow", "out of range"})

    def test_so_is_each_beside_a_later_resonance(self) -> None:
        # Zeros of the spherical Bessel functions. The flat cells enclose less than the sphere, so they ring higher.
        for seed, zero in enumerate((4.493, 5.763, 6.283, 6.283, 6.988, 7.725) * SEEDS):
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                self.check(random, Resonance.BALL, zero * random.uniform(1.002, 1.014))


if __name__ == "__main__":
    unittest.main()
