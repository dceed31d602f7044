"""The solver as a service, against dense solves; see run_installed.py."""

import concurrent.futures as futures
import struct
import sys
from unittest import mock

import meshio
import numpy as np
from harness import BIN, PATIENCE_SECONDS
from reference import corners_of, dense_matrix, graded_soundings, sphere
from test_client import ClientTest

import troth

SERVED_KERNEL = BIN.parent / "tests/served_kernel"


class SolverTest(ClientTest):
    def assert_within(self, lu, matrix, loads, tolerance):
        for call, exact in ((lu.solve, np.linalg.solve(matrix, loads)), (lu.multiply, matrix @ loads),
                            (lu.solve_adjoint, np.linalg.solve(matrix.conj().T, loads))):
            # One at a time, since a hard column would earn the others more steps.
            for load, expected in zip(loads.T, exact.T):
                error = np.linalg.norm(call(load) - expected) / np.linalg.norm(expected)
                self.assertLessEqual(error, lu.error + 5e-8, call.__name__)  # the reference's own rounding
                self.assertLessEqual(lu.error, tolerance)
            errors = np.linalg.norm(call(loads) - exact, axis=0) / np.linalg.norm(exact, axis=0)
            self.assertLess(errors.max(), tolerance)

    def own_kernel(self, cluster, points, diagonal=60):
        return troth.Solver(cluster.submit(SERVED_KERNEL, "points", diagonal, inputs={"points": points.tobytes()}))


class DenseTest(SolverTest):
    def test_cells_of_very_different_sizes(self):
        random = np.random.default_rng(3)
        np.savetxt("bay.xyz", graded_soundings(random))
        cluster = self.cluster()
        drawn = cluster.submit("troth-bem", "bay.xyz").result().save("plain")["solution.vtu"]
        corners = corners_of(meshio.read(drawn))
        for frequency, tolerances in ((None, (1e-2, 1e-6)), (1.0, (1e-4,))):
            matrix = dense_matrix(corners, 2 * np.pi * (frequency or 0) / 1500)
            left, _, right = np.linalg.svd(matrix)
            loads = np.c_[random.normal(size=len(matrix)) + 1j, left[:, [0, -1]], right[[0, -1]].conj().T]
            for tolerance in tolerances:
                with self.subTest(frequency=frequency, tolerance=tolerance), troth.bem.factor(
                        cluster, "bay.xyz", frequency=frequency, tolerance=tolerance,
                        arguments=["--leaf-size=16", "--panel-size=256"]) as lu:
                    np.testing.assert_allclose(lu.centres, corners.mean(axis=1), rtol=1e-12)
                    self.assert_within(lu, matrix, loads, tolerance)

    def test_a_kernel_of_ones_own(self):
        random = np.random.default_rng(1)
        points = random.uniform(size=(900, 3)) * [8, 1, 0.1]
        matrix = (1 + points[:, :1]) / (0.05 + np.linalg.norm(points[:, None] - points, axis=2))
        np.fill_diagonal(matrix, 60)
        lu = self.own_kernel(self.cluster(), points)
        self.assertEqual((lu.shape, lu.dtype), (matrix.shape, matrix.dtype))
        self.assert_within(lu, matrix, random.normal(size=(900, 2)), 1e-4)
        self.assertEqual((lu.close().text, lu.job.report["leaked_promises"]), ("9", 0))
        self.assertRaises(troth.Closed, lu.solve, np.ones(900))


class ServiceTest(SolverTest):
    def test_a_files_text_is_refused_until_it_is_ignored(self):
        with open("bay.csv", "w") as file:
            file.write("# Arvot on kerrottu sadalla\nx,y,z,note\n0,0,-3,a\n900,0,-6,b\n0,600,-9,c\n")
        cluster = self.cluster()
        with self.assertRaisesRegex(troth.JobFailed, "kerrottu sadalla.* --ignore-text bay.csv"):
            troth.bem.factor(cluster, "bay.csv")
        with troth.bem.factor(cluster, "bay.csv", ignore_text=True) as lu:
            np.testing.assert_allclose(lu.centres, [[300, 200, -6]])

    def test_a_bad_call_is_refused_and_the_next_is_answered(self):
        lu = troth.bem.factor(self.cluster(), seafloor=300)
        ones = np.ones(300)
        first = lu.solve(ones)
        for wrong in (np.ones(299), np.ones((300, 0)), np.ones((300, 1, 1)), 1.0, np.ma.masked_equal(ones, 1)):
            self.assertRaises(ValueError, lu.solve, wrong)
        self.assertRaises(TypeError, lu.solve, ["1"] * 300)
        self.assertRaisesRegex(troth.Refused, "not finite", lu.solve, ones * np.nan)
        self.assertRaisesRegex(troth.Refused, "too large for a double", lu.solve, ones * 1e308)
        self.assertRaisesRegex(troth.Refused, "column 2 .* near zero", lu.solve_adjoint, np.outer(ones, [1, 1e-322]))
        self.assertRaisesRegex(troth.Refused, "result is so near zero", lu.multiply, np.eye(300, 1) * 2e-320)
        for size in ("1e-400", "1e400"):
            self.assertRaisesRegex(troth.Refused, "range of a double", lu.solve, ones.astype("g") * np.longdouble(size))
        for value in (1 + 1e-300j, 5e-324 + 1j, 2.0**-1000):
            np.testing.assert_allclose(lu.solve(ones * value) / value, first, rtol=1e-4)
        for request in (b"x", struct.pack("<IIIId", 0, 8, 300, 1, 0), struct.pack("<IIIId", 3, 8, 0, 0, 0)):
            lu._send(request)
            self.assertIn(b"the request", lu._answer())

        send = lu.job.send

        def interrupted(*arguments):
            send(*arguments)
            raise KeyboardInterrupt

        for effect in (interrupted, KeyboardInterrupt):
            with mock.patch.object(lu.job, "send", side_effect=effect):
                self.assertRaises(KeyboardInterrupt, lu.solve, 3 * ones)
            np.testing.assert_array_equal(lu.solve([1] * 300), first)
        with futures.ThreadPoolExecutor(4) as pool:
            scales = 2.0 ** np.arange(8)
            np.testing.assert_array_equal(list(pool.map(lu.solve, np.outer(scales, ones))), np.outer(scales, first))
        self.assertFalse(lu.solve(0 * ones).any())

    def test_a_load_that_underflows_is_refused_and_the_next_is_answered(self):
        lu = self.own_kernel(self.cluster(), np.arange(150.0).reshape(50, 3), diagonal=1e200)
        for call in (lu.solve, lu.solve_adjoint):
            self.assertRaisesRegex(troth.Refused, "a double cannot hold it", call, np.ones((50, 2)) * [1, 1e-200])
            np.testing.assert_allclose(call(np.ones(50)), 1e-200, rtol=1e-4)

    def test_a_faint_product_is_refused_or_right(self):
        lu = troth.bem.factor(self.cluster(), seafloor=300)
        usual = lu.multiply(np.eye(300, 1))
        try:
            faint = lu.multiply(np.eye(300, 1) * 2e-280)
        except troth.Refused as refusal:
            self.assertIn("result is so near zero", str(refusal))
        else:
            self.assertLess(np.linalg.norm(faint / 2e-280 - usual), 1e-4 * np.linalg.norm(usual))

    def test_a_call_past_the_last_is_refused_and_the_job_ends_well(self):
        lu = troth.bem.factor(self.cluster(), seafloor=300)
        self.assertEqual(lu.max_calls, 49_500)
        lu.max_calls = 1
        lu.solve(np.ones(300))
        self.assertRaisesRegex(troth.Refused, "limit of 1 calls", lu.solve, np.ones(300))
        self.assertIn("solution.npy", lu.close().names())

    def test_a_solver_counts_as_open_at_every_step_of_a_call(self):
        lu = troth.bem.factor(self.cluster(), seafloor=300)
        seen = set()
        sys.setprofile(lambda *event: seen.add(lu in troth._solver.open_solvers))  # as another thread would look
        try:
            lu.solve(np.ones(300))
        finally:
            sys.setprofile(None)
        self.assertEqual(seen, {True})

    def test_what_cannot_be_solved_is_an_error(self):
        cluster = self.cluster()
        meshio.write("sphere.msh", sphere(3), file_format="gmsh")
        self.assertRaisesRegex(troth.JobFailed, "resonance", troth.bem.factor, cluster, "sphere.msh", frequency=756)
        self.assertRaisesRegex(troth.JobFailed, "point 0 is not finite", self.own_kernel, cluster, np.full(3, np.inf))
        singular = self.own_kernel(cluster, np.arange(150.0).reshape(50, 3).repeat(2, axis=0))
        self.assertRaisesRegex(troth.Refused, "singular", singular.solve, np.arange(100))

    def test_a_later_load_is_checked_as_the_first_is(self):
        meshio.write("sphere.msh", sphere(3), file_format="gmsh")
        lu = troth.bem.factor(self.cluster(), "sphere.msh", frequency=746)
        for call in (lu.solve, lu.solve_adjoint):
            self.assertRaisesRegex(troth.Refused, "746 Hz is inaccurate", call, np.ones(512))
            self.assertTrue(call(lu.centres[:, 2]).any())

    def test_solvers_of_one_named_job_take_turns_though_it_gives_way(self):
        cluster = self.cluster()
        one = troth.bem.factor(cluster, seafloor=300, id="bay")
        first = one.solve(np.ones(300))
        again = troth.bem.factor(cluster, seafloor=300, id="bay")
        cluster.submit("troth-bem", "--seafloor=9").result(PATIENCE_SECONDS)
        for solver, scale in ((again, 2), (one, 4), (again, 8)):
            np.testing.assert_array_equal(solver.solve(np.full(300, scale)), scale * first)

    def test_a_named_job_goes_on_though_the_script_that_used_it_has_died(self):
        cluster = self.cluster()
        dead = troth.bem.factor(cluster, seafloor=300, id="bay")
        first = dead.solve(np.ones(300))
        cluster.submit("troth-bem", "--seafloor=9").result(PATIENCE_SECONDS)
        with dead._lock:
            del troth._solver.open_solvers[dead]
        again = troth.bem.factor(cluster, seafloor=300, id="bay")
        self.assertNotEqual(again.job.state, "held")
        np.testing.assert_array_equal(again.solve(np.full(300, 2)), 2 * first)

    def test_idle_solvers_make_way_for_other_jobs_and_for_a_shutdown(self):
        with self.cluster() as cluster:
            one = troth.bem.factor(cluster, seafloor=300)
            first = one.solve(np.ones(300))
            other = troth.bem.factor(cluster, seafloor=200, frequency=100)
            np.testing.assert_array_equal(one.solve(np.ones(300)), first)
            plain = cluster.submit("troth-bem", "--seafloor=200", "--frequency=100").result(PATIENCE_SECONDS)
            np.testing.assert_allclose(other.close().array("solution.npy"), plain.array("solution.npy"), rtol=1e-3)
        self.assertTrue(one.job.cancelled())


class FaultsTest(SolverTest):
    def test_dependent_solves_keep_their_bits_when_a_machine_is_killed(self):
        cluster = self.cluster(3)
        lu = troth.bem.factor(cluster, seafloor=600, frequency=1000, machines=(2, 3),
                              arguments=["--machines=3", "--panel-size=256", "--strip=128"])

        def chain(halfway):
            x = np.ones(600)
            for turn in range(100):
                if turn == 50:
                    halfway()
                x = (lu.solve_adjoint if turn % 2 else lu.solve)(np.roll(x, 1) / np.linalg.norm(x))
            return x

        calm = chain(lambda: self.await_checkpoint(lu.job.id))
        np.testing.assert_array_equal(chain(lambda: self.kill_machines("m0")), calm)
        lu.close()
        self.assertGreater(lu.job.report["restored_tasks"], 0)
        self.assertEqual(lu.job.report["leaked_promises"], 0)

    def test_a_sweep_through_a_resonance_delivers_the_rest(self):
        cluster = self.cluster(3)
        meshio.write("sphere.msh", sphere(3), file_format="gmsh")
        command = ["troth-bem", "sphere.msh", "--receivers=far.csv", "--rhs", np.ones((512, 2)) * [1, 2j]]
        sound, mixed = (cluster.submit(*command, "--frequencies", each, inputs={"far.csv": b"x,y,z\n3,0,0\n"})
                        for each in ("300,500", "300,756,500"))
        files = {}
        with self.assertRaisesRegex(troth.JobFailed, "1 of 3 frequencies failed: 756 Hz"):
            for file in mixed.emitted():
                files[file.name] = file
        self.assertIn(b"resonance", files.pop("failed-2-756Hz.txt").read())
        for kind in ("solution", "field"):
            arrays = [files.pop(f"{kind}-{tag}Hz.npy").array() for tag in ("1-300", "3-500")]
            np.testing.assert_array_equal(arrays, sound.result().array(f"{kind}.npy"), strict=True)
        self.assertFalse(files)
