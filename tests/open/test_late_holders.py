"""A result that had both copies when its cluster stopped, before its job was recorded as done."""

import pathlib
import sys

from harness import eventually

sys.path += [str(pathlib.Path(__file__).resolve().parents[1] / "limits")]

import test_room  # noqa: E402

ISOLATED = True


class LateHoldersTest(test_room.LateHoldersTest):
    def test_a_result_that_a_stopped_cluster_gave_stands_though_its_machines_are_given_up(self) -> None:
        job = self.start_without_the_holders()
        # This ends the wait for them as ten minutes do.
        eventually("they are forgotten", lambda: self.attempt("forget", "--dir", self.dir, "m2", "m3")[0] == 0)
        self.assertEqual(self.wait(job)["result"][0], "1", "the job has given two results")
