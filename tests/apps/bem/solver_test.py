"""troth-bem as a user runs it, checked with numpy and meshio: solver_test.py FOLDER_OF_PROGRAMS."""

import base64
import filecmp
import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from xml.etree import ElementTree

import meshio
import numpy as np

from reference import corners_of, dense_matrix, graded_soundings, loose_triangles, sphere, sphere_scatters

PROGRAMS = Path(sys.argv.pop(1)).resolve()
SOLVER = PROGRAMS / "troth-bem"
# With this speed of sound, a frequency is a wavenumber.
AS_WAVENUMBERS = f"--sound-speed {2 * np.pi!r} --frequencies"


def fields(result: str) -> dict[str, str]:
    return dict(field.split("=") for field in result.split())


class SolverCase(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_program(self, *command: object, **environment: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(list(map(str, command)), cwd=self.folder, capture_output=True, text=True,
                              timeout=300, env={**os.environ, "TROTH_WORKERS": "2", **environment})

    def succeed(self, *command: object, **environment: str) -> str:
        done = self.run_program(*command, **environment)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def solve(self, arguments: str, **environment: str) -> dict[str, str]:
        return fields(self.succeed(SOLVER, *arguments.split(), **environment))

    def densities(self, arguments: str) -> np.ndarray:
        self.solve(arguments)
        return np.load(self.folder / "solution.npy")

    def save(self, mesh: meshio.Mesh, file_format: str = "gmsh", binary: bool = True) -> None:
        meshio.write(self.folder / "surface.msh", mesh, file_format=file_format, binary=binary)

    def assert_refused(self, arguments: str, message: str) -> None:
        done = self.run_program(SOLVER, *arguments.split())
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(message, done.stderr)
        self.assertFalse((self.folder / "solution.npy").exists())

    def assert_close(self, found: np.ndarray, expected: np.ndarray, tolerance: float) -> None:
        self.assertEqual(found.shape, expected.shape)
        self.assertLess(np.linalg.norm(found - expected), tolerance * np.linalg.norm(expected))


class Accuracy(SolverCase):
    def test_agrees_with_a_dense_solve_on_scattered_soundings(self) -> None:
        random = np.random.default_rng(1)
        plan = (np.mgrid[0:25, 0:21].reshape(2, -1).T + random.uniform(0, 0.7, (525, 2))) ** 1.3
        np.savetxt(self.folder / "bay.xyz", np.c_[plan + 5000, 4 * np.sin(plan[:, 0] / 9) - 30])
        self.solve("bay.xyz")
        corners = corners_of(meshio.read(self.folder / "solution.vtu"))
        loads = np.c_[np.ones(len(corners)), np.sin(corners[:, 0, 1] / 5), random.normal(size=len(corners))]
        np.save(self.folder / "loads.npy", loads)
        settings = ((1e-4, ""), (1e-5, "--leaf-size 16 --terms 3"), (1e-9, "--leaf-size 32"))
        for wavenumber in (0, 0.4):
            matrix = dense_matrix(corners - [5000, 5000, -30], wavenumber)  # where its centres keep their digits
            exact = np.linalg.solve(matrix, loads)
            wave = f"{AS_WAVENUMBERS} {wavenumber}" if wavenumber else ""
            for tolerance, tuning in settings:
                with self.subTest(wavenumber=wavenumber, tolerance=tolerance):
                    result = self.solve(f"bay.xyz --rhs loads.npy --tolerance {tolerance} {wave} {tuning}")
                    found = np.load(self.folder / "solution.npy")
                    self.assert_close(found, exact, tolerance)
                    errors = np.linalg.norm(matrix @ found - loads, axis=0)
                    residual = max(errors / np.linalg.norm(loads, axis=0))
                    self.assertLess(residual, tolerance)
                    # The reference's entries differ from the solver's by their rounding.
                    self.assertLess(abs(np.log2(max(float(result["residual"]), 1e-14) / max(residual, 1e-14))), 1)

    def test_converges_to_the_spheres_analytic_solution(self) -> None:
        radius, wavenumber = 2, 0.6
        turn = wavenumber * radius
        errors = []
        for refinements in (4, 5):
            mesh = sphere(refinements, radius)
            self.save(mesh)
            cosine = corners_of(mesh).mean(axis=1)[:, 2] / radius
            np.save(self.folder / "harmonics.npy", np.c_[np.ones_like(cosine), cosine])
            static = self.densities("surface.msh --rhs harmonics.npy")
            wave = self.densities(f"surface.msh --rhs harmonics.npy {AS_WAVENUMBERS} {wavenumber}")
            # The eigenvalues of the spherical harmonics are R / (2n + 1) and i k R^2 j_n(kR) h_n(kR).
            hankel = np.exp(1j * turn) * np.array([-1j / turn, -(turn + 1j) / turn**2])
            exact_static = np.c_[np.ones_like(cosine), 3 * cosine] / radius
            exact_wave = np.c_[np.ones_like(cosine), cosine] / (1j * turn * radius * hankel.real * hankel)
            errors.append([np.linalg.norm(found - exact) / np.linalg.norm(exact)
                           for found, exact in ((static, exact_static), (wave, exact_wave))])
        np.testing.assert_array_less(errors[1], 0.005)
        np.testing.assert_array_less(errors[1], 0.6 * np.array(errors[0]))

    def test_blocks_that_split_give_the_same_solution(self) -> None:
        for tolerance, max_rank in ((1e-4, 6), (1e-7, 14)):
            job = f"--seafloor 9000 --panel-size 256 --tolerance {tolerance}"
            whole = self.densities(job)
            result = self.solve(f"{job} --max-rank {max_rank}")
            self.assertGreater(int(result["from_splits"]), 100)
            self.assertLess(float(result["residual"]), tolerance)
            self.assert_close(np.load(self.folder / "solution.npy"), whole, 30 * tolerance)

    def test_the_size_of_a_load_changes_nothing_else(self) -> None:
        self.save(sphere(3))
        load = np.cos(np.arange(512) / 200)
        for method in ("hlu", "patches"):
            job = f"surface.msh --rhs load.npy --method {method} --patch-size 256 --max-quadrature-error 1"
            np.save(self.folder / "load.npy", load)
            usual, densities = self.solve(job), np.load(self.folder / "solution.npy")
            for scale in (2.0**-560, 2.0**530):
                with self.subTest(method=method, scale=scale):
                    np.save(self.folder / "load.npy", scale * load)
                    self.assertEqual(self.solve(job) | {"digest": ""}, usual | {"digest": ""})
                    self.assert_close(np.load(self.folder / "solution.npy") / scale, densities, 1e-12)

    def test_a_large_system_knows_its_error(self) -> None:
        close = self.densities("--seafloor 66000")
        result = self.solve("--seafloor 66000 --tolerance 1e-2")
        self.assert_close(np.load(self.folder / "solution.npy"), close, float(result["error"]))

    def test_every_small_size_solves(self) -> None:
        for unknowns in (1, 2, 3, 63, 65, 129, 513, 1025):
            self.assertLess(float(self.solve(f"--seafloor {unknowns}")["residual"]), 1e-4)

    def test_a_sweep_is_its_frequencies_solved_one_by_one(self) -> None:
        sweep = self.densities("--seafloor 2000 --frequencies 1000:3000:3")
        np.testing.assert_array_equal(sweep[1], self.densities("--seafloor 2000 --frequency 2000"))


class Surfaces(SolverCase):
    """Random surfaces of the kinds whose small residuals hide large errors, by both methods."""

    def check_against_dense(self, arguments: str, wavenumber: float = 0) -> None:
        wave = f"{AS_WAVENUMBERS} {wavenumber}" if wavenumber else ""
        exact = None
        for method in ("--method hlu", "--method patches --patch-size 256"):
            result = self.solve(f"{arguments} {wave} {method} --leaf-size 32")
            if exact is None:
                corners = corners_of(meshio.read(self.folder / "solution.vtu"))
                loads = np.exp(-1j * wavenumber * corners[:, :, 2].mean(axis=1)) * (-1 if wavenumber else 1)
                exact = np.linalg.solve(dense_matrix(corners, wavenumber), loads)
            found = np.load(self.folder / "solution.npy")
            self.assertLessEqual(float(result["error"]), 1e-4)
            # The reference's own integrals are good to about 1e-7.
            self.assert_close(found, exact, max(float(result["error"]), 1e-6))
            self.assertLess(np.abs(found - exact).max(), 1e-3 * np.median(np.abs(exact)), method)

    def test_graded(self) -> None:
        for seed in range(4):
            with self.subTest(seed=seed):
                np.savetxt(self.folder / "site.xyz", graded_soundings(np.random.default_rng(seed)))
                self.check_against_dense("site.xyz", 0.002 * (seed % 2))

    def test_thin_cells(self) -> None:
        for seed in range(2):
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                plan = np.mgrid[0:7, 0:60].reshape(2, -1).T * [random.uniform(10, 30), 1]
                np.savetxt(self.folder / "lines.xyz", np.c_[plan + 5000, np.sin(plan @ random.uniform(0, 0.1, 2)) - 30])
                self.check_against_dense("lines.xyz", 0.03 * seed)

    def test_thin_closed_bodies(self) -> None:
        for seed in range(2):
            with self.subTest(seed=seed):
                random = np.random.default_rng(seed)
                turn, _ = np.linalg.qr(random.normal(size=(3, 3)))
                axes = [1, random.uniform(0.5, 1), random.uniform(0.02, 0.1)]
                self.save(loose_triangles(sphere(3).points * axes @ turn))
                self.check_against_dense("surface.msh", 2 * seed)

    def test_a_sphere_is_solved_rightly_or_its_resonance_is_named(self) -> None:
        mesh = sphere(3)
        self.save(mesh)
        centres = corners_of(mesh).mean(axis=1)
        random = np.random.default_rng(1)
        refused = []
        # The polyhedron is a little smaller than the sphere, so it resonates a little later.
        for turn in np.r_[2.5, 3.8, random.uniform(3.14, 3.21, 14), random.uniform(4.5, 4.6, 10)]:
            done = self.run_program(SOLVER, "surface.msh", *AS_WAVENUMBERS.split(), turn)
            if done.returncode == 0:
                series = sphere_scatters(centres[:, 2] / np.linalg.norm(centres, axis=1), turn)
                self.assert_close(np.load(self.folder / "solution.npy"), series, 0.1)
            else:
                self.assertRegex(done.stderr, f"at {turn:g} Hz is inaccurate.*resonance")
                refused.append(turn)
        self.assertTrue(refused)
        self.assertFalse({2.5, 3.8} & set(refused))

    def test_the_quadrature_error_is_what_exact_integrals_change(self) -> None:
        mesh = sphere(3)
        self.save(mesh)
        result = self.solve("surface.msh")
        exact = np.linalg.solve(dense_matrix(corners_of(mesh), reach=np.inf, nodes=20).real, np.ones(512))
        change = np.linalg.norm(np.load(self.folder / "solution.npy") - exact) / np.linalg.norm(exact)
        self.assertAlmostEqual(float(result["quadrature_error"]) / change, 1, delta=0.3)

    def test_patches_give_way_to_the_hlu_where_they_do_not_converge(self) -> None:
        self.assertEqual(self.solve("--seafloor 5000 --method patches --patch-size 1024")["method"], "patches")
        self.save(sphere(4))
        job = f"surface.msh {AS_WAVENUMBERS} 12.1 --max-quadrature-error 1"
        self.assertEqual(self.solve(f"{job} --method patches --patch-size 256"), self.solve(job))

    def test_receivers_get_the_field(self) -> None:
        self.save(sphere(4))
        points = np.array([[0, 0, 0], [0.3, 0.2, -0.5], [0, 3, 4], [20, 0, 0], [0, 0, 1.001]])
        np.savetxt(self.folder / "points.csv", points, delimiter=",", header="x,y,z")
        self.solve("surface.msh --receivers points.csv")
        np.testing.assert_allclose(np.load(self.folder / "field.npy"), [1, 1, 0.2, 0.05, 0.999], rtol=0.01)
        # Inside, the scattered wave cancels the falling one.
        self.solve(f"surface.msh --receivers points.csv {AS_WAVENUMBERS} 1,2")
        inside = -np.exp(-1j * np.outer([1, 2], points[:2, 2]))
        np.testing.assert_allclose(np.load(self.folder / "field.npy")[:, :2], inside, rtol=0.01)


class Refusals(SolverCase):
    def test_a_singular_system_is_an_error(self) -> None:
        mesh = sphere(3)
        for gap in (1e-14, 1e-8):
            points = np.r_[mesh.points, mesh.points[:3] * (1 + gap)]
            self.save(loose_triangles(points))
            np.save(self.folder / "loads.npy", np.random.default_rng(1).normal(size=len(points) // 3))
            self.assert_refused("surface.msh --rhs loads.npy", "singular")

    def test_a_face_that_is_there_twice_spoils_no_other_cell(self) -> None:
        plan = 10.0 * np.mgrid[0:31, 0:31].reshape(2, -1).T
        points = np.c_[plan, 5 * np.sin(plan[:, 0] / 300) - 50]
        first = (31 * np.arange(30)[:, None] + np.arange(30)).reshape(-1, 1)
        corners = points[np.r_[first + [0, 31, 32], first + [0, 32, 1]]]
        job = "surface.msh --tolerance 1e-2 --leaf-size 16 --max-quadrature-error 1e9"
        self.save(loose_triangles(corners.reshape(-1, 3)))
        plain = self.densities(job)
        for twin in (100, 777, 1500):
            with self.subTest(twin=twin):
                self.save(loose_triangles(np.r_[corners.reshape(-1, 3), corners[twin] + [0, 0, 1e-8]]))
                found = self.densities(job)
                found[twin] += found[-1]
                np.testing.assert_allclose(found[:-1], plain, rtol=0.1)

    def test_long_thin_cells_are_too_coarse(self) -> None:
        plan = np.mgrid[0:4, 0:20].reshape(2, -1).T * [60, 2]
        np.savetxt(self.folder / "lines.xyz", np.c_[plan + 5000, -40 + 0 * plan[:, 0]])
        self.assert_refused("lines.xyz --frequency 50", "too coarse for 50 Hz")

    def test_an_input_error_ends_with_its_cause(self) -> None:
        (self.folder / "bay.xyz").write_text("0 0 -5\n100 0 -6\n0 100 deep\n")
        self.assertRegex(self.run_program(SOLVER, "bay.xyz").stderr,
                         'bay.xyz, line 3: "deep" .* --skip-lines bay.xyz:3\n$')

    def test_each_option_that_a_question_offers_answers_it(self) -> None:
        (self.folder / "bay.csv").write_text("n,x,y,depth\na,0,0,5\nb,100,0,6\nc,0,100,7\nAvg,33.3,33.3,6\n")
        (self.folder / "f.csv").write_text("Potential,V\n30,12\n31,5\n32,25\n")
        (self.folder / "r.csv").write_text("n;x;y;z;z2\na;1,500;9;1;2\n#2;8;9;1;2\n")
        job = "bay.csv"
        for more, answer in (("", "--skip-lines bay.csv:5"), ("", "--ignore-text bay.csv"),
                             ("--rhs f.csv", "--separator f.csv:none"),
                             ("--receivers r.csv", "--decimal r.csv:comma"), ("", "--receiver-columns 2,3,5"),
                             ("", "--take-lines r.csv:3")):
            self.assert_refused(f"{job} {more}", answer)
            job += f" {more} {answer}"
        self.assert_refused(f"{job} --skip-lines other.csv:1", "name of an input")
        self.assert_refused(f"{job} --ignore-text other.csv", "name of an input")
        self.assertEqual(self.densities(job).shape, (1,))
        self.assertEqual(np.load(self.folder / "field.npy").shape, (2,))

    def test_text_is_refused_unless_it_is_a_title_or_ignored(self) -> None:
        rows = "0,0,-5\n1000,0,-6\n0,900,-7\n1100,950,-9\n"
        (self.folder / "bay.xyz").write_text(f"# Arvot on kerrottu sadalla\nx,y,z\n{rows}")
        self.assert_refused("bay.xyz", '"Arvot on kerrottu sadalla" is not read')
        (self.folder / "clean.xyz").write_text(rows)
        clean = self.densities("clean.xyz")
        for option in ("--skip-lines bay.xyz:1", "--ignore-text bay.xyz"):
            np.testing.assert_array_equal(self.densities(f"bay.xyz {option}"), clean)
        (self.folder / "bay.xyz").write_text(f"x-Achse Anzahl Punkte 2000\nx (m),y (m),elevation (m)\n{rows}")
        np.testing.assert_array_equal(self.densities("bay.xyz"), clean)
        self.assertIn('"x-Achse Anzahl Punkte 2000"', (self.folder / "input.txt").read_text())

    def test_a_result_that_would_replace_an_input_is_refused_before_the_work(self) -> None:
        (self.folder / "out").mkdir()
        np.save(self.folder / "out/field.npy", np.ones(9))
        (self.folder / "load.npy").symlink_to("out/field.npy")
        (self.folder / "r.csv").write_text("x,y,z\n5,5,1\n")
        self.assert_refused("--seafloor 9 --rhs load.npy --receivers r.csv --out out", "would replace the input")
        self.assertEqual(os.listdir(self.folder / "out"), ["field.npy"])
        self.solve("--seafloor 9 --rhs load.npy --out out")

    def test_a_processor_without_avx2_gets_a_message(self) -> None:
        done = self.run_program("qemu-x86_64", "-cpu", "Nehalem", SOLVER, "--seafloor", 10)
        self.assertEqual(done.returncode, 1)
        self.assertIn("AVX2", done.stderr)

    def test_limits_and_wrong_input_are_named(self) -> None:
        self.assert_refused("--seafloor 9000000", "8388608")
        self.assert_refused("--seafloor 8000000 --frequencies 1:2:640", "pass the limit")
        self.assert_refused("--seafloor 100 --tolerance nan", "--tolerance")
        self.assert_refused("--seafloor 100 --frequency 1e6", "too coarse")
        self.assert_refused("missing.msh", "missing.msh")
        (self.folder / "short.csv").write_text("1\n2\n")
        self.assert_refused("--seafloor 100 --rhs short.csv", "short.csv: wrong length")


class Files(SolverCase):
    def test_every_gmsh_and_numpy_encoding_gives_the_same_bits(self) -> None:
        loads = np.arange(256.0).reshape(128, 2)
        digests = set()
        for (file_format, binary), array in zip(
                [(name, binary) for name in ("gmsh", "gmsh22") for binary in (False, True)],
                [loads, np.asfortranarray(loads), loads.astype(">f4"), loads.astype(np.int16)]):
            self.save(sphere(2), file_format, binary)
            np.save(self.folder / "loads.npy", array)
            digests.add(self.solve("surface.msh --rhs loads.npy")["digest"])
        np.savetxt(self.folder / "loads.csv", loads, delimiter=",")
        digests.add(self.solve("surface.msh --rhs loads.csv")["digest"])
        self.assertEqual(len(digests), 1)

    def test_an_input_named_like_the_account_is_not_replaced(self) -> None:
        soundings = "x y z\n0 0 -5\n100 0 -6\n0 100 -7\n"
        (self.folder / "bay.xyz").write_text(soundings)
        for text, arguments in ((soundings, "input.txt"), ("2.5\n", "bay.xyz --rhs ./input.txt"),
                                ("x y z\n5 5 -1\n", "bay.xyz --receivers input.txt")):
            (self.folder / "input.txt").write_text(text)
            self.solve(arguments)
            self.assertEqual((self.folder / "input.txt").read_text(), text)
            self.assertIn("input.txt: ", (self.folder / "input-read.txt").read_text())

    def test_a_sweep_through_a_resonance_gives_its_other_frequencies(self) -> None:
        self.save(sphere(3))
        self.assert_refused("surface.msh --frequencies 756,300,500", "1 of 3 frequencies failed: 756 Hz")
        self.assertIn("resonance", (self.folder / "failed-1-756Hz.txt").read_text())
        others = [np.load(file) for file in sorted(self.folder.glob("*.npy"))]
        np.testing.assert_array_equal(others, self.densities("surface.msh --frequencies 300,500"))

    def test_meshio_reads_every_field_of_a_sweep(self) -> None:
        # Base 64 pads an array in each of its three ways at these sizes.
        for columns, rows in ((11, 9), (4, 4), (7, 3), (13, 10)):
            header = f"ncols {columns}\nnrows {rows}\nxllcorner 5000\nyllcorner 5000\ncellsize 5"
            np.savetxt(self.folder / "bay.asc", np.full((rows, columns), -30), header=header, comments="")
            densities = self.densities("bay.asc --frequencies 10:40:8")
            found = [field for (field,) in meshio.read(self.folder / "solution.vtu").cell_data.values()]
            np.testing.assert_array_equal(found, [part for row in densities for part in (row.real, row.imag)])
            # Newer Pythons do not stop at padding, so each array must be a stream by itself.
            for array in ElementTree.parse(self.folder / "solution.vtu").iter("DataArray"):
                data = base64.b64decode(array.text, validate=True)
                self.assertEqual(int.from_bytes(data[:8], "little"), len(data) - 8)

    def test_saved_factors_solve_new_loads_to_the_same_bits(self) -> None:
        job = "--seafloor 5000 --panel-size 256 --max-rank 9 --frequencies 900,2000"
        self.solve(f"{job} --save-factors --out first/job")
        self.assertFalse((self.folder / "solution.npy").exists())
        np.save(self.folder / "loads.npy", np.random.default_rng(1).normal(size=(5000, 20)))
        files = [f"--factors first/job/factors-{number}.hlu" for number in (1, 2)]
        later = self.solve(f"{job} --rhs loads.npy {files[0]} {files[1]}")
        self.assertEqual(later["digest"], self.solve(f"{job} --rhs loads.npy")["digest"])
        (self.folder / "solution.npy").unlink()
        self.assert_refused(f"{job} {files[1]} {files[0]}", "another matrix")
        self.assert_refused("--seafloor 100 --out loads.npy/x", "cannot write files to loads.npy/x")

    def test_a_damaged_file_of_factors_fails_only_its_own_frequency(self) -> None:
        job = "--seafloor 900 --frequencies 900,2000"
        self.solve(f"{job} --save-factors --out first")
        sound = (self.folder / "first/factors-1.hlu").read_bytes()
        for damaged in (b"", sound[:-1], sound[:-1] + bytes([sound[-1] ^ 1])):
            (self.folder / "bad.hlu").write_bytes(damaged)
            self.assert_refused(f"{job} --factors bad.hlu --factors first/factors-2.hlu", "1 of 2 frequencies failed")
            self.assertIn("bad.hlu: ", (self.folder / "failed-1-900Hz.txt").read_text())
            self.assertTrue(filecmp.cmp(*self.folder.glob("**/solution-2-2000Hz.npy"), shallow=False))

    def test_laplace_factors_solve_real_and_complex_loads(self) -> None:
        self.save(sphere(3))
        # The second column's imaginary part is only noise, which alone would fail the quadrature's check.
        loads = np.c_[1 + 1j * corners_of(sphere(3))[:, 0, 2], 1 + 1e-16j * np.random.default_rng(1).normal(size=512)]
        np.save(self.folder / "loads.npy", loads)
        np.savetxt(self.folder / "points.csv", [[0, 0, 0], [0, 3, 4]], delimiter=",", header="x,y,z")
        real, complex_ = "surface.msh", "surface.msh --rhs loads.npy --receivers points.csv --max-quadrature-error 0.01"
        for first, later in ((complex_, real), (real, complex_)):
            self.solve(f"{first} --save-factors")
            self.assertEqual(self.solve(f"{later} --factors factors.hlu")["digest"], self.solve(later)["digest"])
        exact = np.linalg.solve(dense_matrix(corners_of(sphere(3))), loads)
        self.assert_close(np.load(self.folder / "solution.npy"), exact, 1e-4)
        np.testing.assert_allclose(np.load(self.folder / "field.npy")[:, 1], [1, 0.2], rtol=0.02)

    def test_complex_laplace_factors_in_the_first_format_still_solve(self) -> None:
        # Release e7665cb saved the file from this job.
        np.save(self.folder / "loads.npy", np.arange(70) + 1j)
        job = "--seafloor 70 --leaf-size 16 --rhs loads.npy"
        shutil.copy(Path(__file__).with_name("format-1-complex.hlu"), self.folder / "old.hlu")
        self.assert_close(self.densities(f"{job} --factors old.hlu"), self.densities(job), 1e-6)
        # Factors that were misread would be made again, with more digits.
        self.assertGreater(float(self.solve(f"{job} --factors old.hlu")["error"]), 1e-7)

    def test_factors_that_divide_all_touching_blocks_still_solve(self) -> None:
        # Release 4e8ca06 saved the file from this job, and printed this error.
        shutil.copy(Path(__file__).with_name("format-2.hlu"), self.folder / "old.hlu")
        job = "--seafloor 200 --leaf-size 16 --tolerance 1e-2"
        self.assertAlmostEqual(float(self.solve(f"{job} --factors old.hlu")["error"]) / 2.4e-4, 1, delta=0.1)
        self.assert_close(np.load(self.folder / "solution.npy"), self.densities(job), 1e-3)

    def test_the_picture_covers_the_matrix_once(self) -> None:
        self.solve("--seafloor 20000")
        covered = np.zeros((256, 256))
        for path in ElementTree.parse(self.folder / "blocks.svg").findall("{*}path"):
            for square in path.attrib["d"].split("M")[1:]:
                x, y, size = map(int, square.split("v")[0].replace("h", " ").split())
                covered[y:y + size, x:x + size] += 1
        np.testing.assert_array_equal(covered, 1)

    def test_troth_result_writes_files_that_meshio_and_numpy_read(self) -> None:
        mesh = sphere(3)
        self.save(mesh)
        np.save(self.folder / "loads.npy", np.c_[np.ones(512), 1j * np.arange(512)])
        troth, cluster = PROGRAMS / "troth", ("--dir", self.folder / "cluster")
        self.succeed(troth, "up", *cluster, "--nodes", 2, "--workers", 1)
        self.addCleanup(self.succeed, troth, "down", *cluster)
        job = self.succeed(troth, "submit", *cluster, "--", SOLVER, "surface.msh", "--rhs=loads.npy",
                           "--frequencies", "100,200,300").strip()
        self.succeed(troth, "wait", *cluster, job)
        self.succeed(troth, "result", *cluster, job)
        densities = np.load(self.folder / "solution.npy")
        self.assertEqual(densities.shape, (3, 512, 2))
        drawn = meshio.read(self.folder / "solution.vtu")
        np.testing.assert_array_equal(corners_of(drawn), corners_of(mesh))
        self.assertEqual(len(drawn.cell_data), 12)
        (field,) = drawn.cell_data["density_f3_300Hz_rhs2_imag"]
        np.testing.assert_array_equal(field, densities[2, :, 1].imag)


class Memory(SolverCase):
    def test_factors_that_outgrow_one_machine_use_more(self) -> None:
        # Bodies that fill a volume have three times the factors of a seafloor with as many cells.
        random = np.random.default_rng(1)
        centres = np.mgrid[0:9, 0:9, 0:9].reshape(3, -1).T + random.uniform(0, 0.2, (729, 3))
        self.save(loose_triangles((centres[:, None] + 0.3 * sphere(1).points).reshape(-1, 3)))
        self.succeed(PROGRAMS / "troth", "run", "--machines", 6, "--nodes", 1, "--workers", 1, "--memory", "280M",
                     "--", SOLVER, "surface.msh")


class Reproducibility(SolverCase):
    JOBS = ("--seafloor 6000 --max-rank 7 --panel-size 256",
            "--seafloor 5000 --method patches --patch-size 1024",
            "--seafloor 1500 --frequencies 2000,5000 --tolerance 1e-6")

    def test_the_result_is_the_same_on_every_cluster(self) -> None:
        for job in self.JOBS:
            alone = self.solve(job, TROTH_WORKERS="1")
            for shape in ("--nodes 3", "--nodes 2 --transport tcp", "--machines 3 --nodes 1"):
                with self.subTest(job=job, shape=shape):
                    report = self.succeed(PROGRAMS / "troth", "run", *shape.split(), "--workers", 1, "--json",
                                          "--", SOLVER, *job.split(), "--machines=3", "--strip=512")
                    self.assertEqual(fields(json.loads(report)["result"]), alone)

    def test_machines_that_guess_at_ranks_write_the_same_files(self) -> None:
        job = f"{self.JOBS[0]} --save-factors"
        self.assertGreater(int(self.solve(f"{job} --out alone")["from_splits"]), 0)
        self.succeed(PROGRAMS / "troth", "run", "--machines", 3, "--nodes", 1, "--workers", 1,
                     "--", SOLVER, *job.split(), "--machines=3")
        for name in ("factors.hlu", "blocks.svg"):
            self.assertTrue(filecmp.cmp(self.folder / name, self.folder / "alone" / name, shallow=False), name)

    def test_the_result_is_the_same_on_an_emulated_avx2_processor(self) -> None:
        self.save(sphere(3))
        for job in ("--seafloor 1100", "surface.msh --leaf-size 16 --frequency 300 --tolerance 1e-6"):
            emulated = self.succeed("qemu-x86_64", "-cpu", "Haswell", SOLVER, *job.split())
            self.assertEqual(fields(emulated), self.solve(job))


if __name__ == "__main__":
    unittest.main()
