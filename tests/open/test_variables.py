"""Variables that a program does not get, or gets to its cost."""

import json
import os
import subprocess

from bugs import BUILT
from harness import BIN, PATIENCE_SECONDS, ClusterTest


class VariableTest(ClusterTest):
    def test_a_job_that_relied_on_its_keepers_variable_gets_it_or_fails(self) -> None:
        self.environment["SEED"] = "2"
        self.up()
        job = self.troth("submit", "--", BUILT / "guest", "variable", "SEED").strip()
        command = [BIN / "troth", "wait", "--json", "--dir", self.dir, job]
        report = json.loads(subprocess.run(command, capture_output=True, timeout=PATIENCE_SECONDS).stdout)
        self.assertTrue(report["result"] == "2" or "--keeper-env" in report["error"], "it took its default")

    def test_openmp_does_not_pin_the_workers_of_a_library_that_is_opened(self) -> None:
        command = [BUILT / "process_opener", BUILT / "libpinned_solver.so"]
        # As a host such as Python may have loaded OpenMP already.
        variables = {"OMP_PROC_BIND": "true", "LD_PRELOAD": "libgomp.so.1"}
        cores = subprocess.check_output(command, env=self.environment | variables)
        self.assertEqual(int(cores), len(os.sched_getaffinity(0)), "its workers are pinned")
