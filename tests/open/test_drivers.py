"""Drivers: ranks that all call, and what a child does before the driver is made."""

import subprocess

from bugs import TRIGGER
from harness import BIN, PATIENCE_SECONDS, ClusterTest

TESTS = BIN.parent / "tests"


class DriverTest(ClusterTest):
    def test_ranks_that_all_call_share_the_machines(self) -> None:
        self.up(4)
        variables = {"TROTH_CLUSTER": str(self.dir), "TROTH_COMMAND": str(BIN / "troth"), "OMPI_COMM_WORLD_SIZE": "2",
                     "TROTH_SUBMIT": "" if TRIGGER else "--machines 2"}
        ranks = [subprocess.Popen([TESTS / "clerk"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                  env={**self.environment, **variables, "OMPI_COMM_WORLD_RANK": str(rank)})
                 for rank in range(2)]
        for rank in ranks * 7:
            assert rank.stdin and rank.stdout
            print("fib step 10\nget step", file=rank.stdin, flush=True)
            self.assertEqual([rank.stdout.readline() for _ in range(2)], ["ok\n", "55\n"])
        self.assertLess(max(job["attempts"] for job in self.status()["jobs"]), 4, "the ranks take turns")

    def test_a_child_that_starts_before_the_driver_runs_once(self) -> None:
        step = "pipe" if TRIGGER else "shell"
        subprocess.run([TESTS / "early_reader", f"{step}:rm -f results"], cwd=self.scratch, check=True,
                       env={**self.environment, "AFTERWARDS": "touch results"}, stdin=subprocess.DEVNULL,
                       stdout=subprocess.DEVNULL, timeout=PATIENCE_SECONDS)
        self.assertTrue((self.scratch / "results").exists(), "the child has run again")
