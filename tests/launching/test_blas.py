"""Programs that link OpenBLAS."""

import os
import subprocess
import unittest

from harness import BIN, ClusterTest

GUEST = BIN.parent / "tests" / "blas_guest"


@unittest.skipUnless(GUEST.exists() and len(os.sched_getaffinity(0)) > 1, "needs OpenBLAS and two cores")
class BlasTest(ClusterTest):
    def test_one_thread_unless_the_job_asks(self) -> None:
        self.assertEqual(subprocess.check_output([GUEST], text=True), "1\n")
        self.environment["OPENBLAS_NUM_THREADS"] = "2"
        self.assertEqual(subprocess.check_output([GUEST], text=True, env=self.environment), "2\n")
        self.up()
        for options, threads in (((), "1"), (("--env", "OPENBLAS_NUM_THREADS"), "2")):
            job = self.troth("submit", *options, "--", GUEST).strip()
            self.assertEqual(self.wait(job)["result"], threads)

    def test_other_kernels_are_refused_until_they_are_pinned(self) -> None:
        self.environment["OPENBLAS_CORETYPE"] = "Nehalem"
        self.up(2)
        self.environment["OPENBLAS_CORETYPE"] = "Core2"
        self.up(3)
        report = self.wait(self.troth("submit", "--keeper-env", "OPENBLAS_CORETYPE", "--", GUEST).strip())
        self.assertRegex(report["history"][0]["ended_because"], "m2 is refused.*CORETYPE=Core2.*=Nehalem")
        self.assertEqual(report["machines"], 2)
        for options in ((), ("--env", "OPENBLAS_CORETYPE=Nehalem")):  # the client's own, and another
            self.assertEqual(self.wait(self.troth("submit", *options, "--", GUEST).strip())["machines"], 3)
