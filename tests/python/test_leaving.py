"""What a client's values arrive as, and what it leaves behind; see run_installed.py."""

import collections
import enum

import numpy as np
from harness import SCRIPTED_NODE, eventually
from test_client import ECHO, ClientTest

import troth


class Mode(str, enum.Enum):
    FAST = "fast"


class Ratio(float, enum.Enum):
    HALF = 0.5


class LeavingTest(ClientTest):
    def test_text_and_numbers_arrive_as_what_they_equal(self):
        cluster = self.cluster()
        for value, text in ((Mode.FAST, "fast"), (Ratio.HALF, "0.5"), (np.float32(0.1), "0.10000000149011612"),
                            (np.True_, "True"), (np.float64(1 / 3), repr(1 / 3)), (np.int8(7), "7")):
            with self.subTest(text), np.printoptions(legacy="1.13"):
                self.assertEqual(self.saying(cluster, value).result().text, text)
                self.assertIn(text, str(cluster.submit(ECHO, "fail", value).exception()))
        for value in (None, np.arange(2000), [1]):
            self.assertRaises(TypeError, self.saying, cluster, value)

    def test_a_map_that_is_stopped_before_its_first_result_cancels_its_jobs(self):
        def interrupted():
            yield self.release_file
            raise KeyboardInterrupt

        cluster = self.cluster()
        command = [SCRIPTED_NODE, "--meet", self.scratch, "--until"]
        options = ["--keeper-env", "PATH"]
        self.assertRaises(KeyboardInterrupt, cluster.map, command, interrupted(), options=options)
        self.assertRaises(TypeError, cluster.map, command, [self.release_file, None], options=options)
        cluster.map(command, [self.release_file], options=options).close()
        self.assertEqual([job["state"] for job in cluster.status()["jobs"]], ["cancelled"] * 3)
        cluster.map([ECHO, "variable"], ["A", "B"])
        eventually("a map that nobody keeps is done",
                   lambda: [job["state"] for job in cluster.status()["jobs"]].count("done") == 2)

    def test_a_client_that_has_only_attached_leaves_the_solver_to_the_others(self):
        owner = self.cluster()
        lu = troth.bem.factor(owner, seafloor=128, id="shared")
        load = np.ones(lu.shape[0])
        wanted = lu.solve(load)
        for attach in (lambda guest: troth.Solver(guest.job("shared")),
                       lambda guest: troth.bem.factor(guest, seafloor=128, id="shared")):
            with troth.Cluster.join(self.dir) as guest:
                np.testing.assert_array_equal(attach(guest).solve(load), wanted)
            np.testing.assert_array_equal(lu.solve(load), wanted)
        rows = np.ma.masked_equal(np.r_[np.ones((len(load) - 1, 2)), [[-9999, 1]]], -9999)
        variable = type("Variable", (), {"__array__": lambda _: rows})()
        for operand in (list(rows), collections.deque(rows), variable):
            self.assertRaisesRegex(ValueError, "masked", lu.solve, operand)
