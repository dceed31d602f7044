"""Variables that a program gets to its cost."""

import os
import subprocess

from bugs import BUILT
from harness import ClusterTest


class VariableTest(ClusterTest):
    def test_openmp_does_not_pin_the_workers_of_a_library_that_is_opened(self) -> None:
        command = [BUILT / "process_opener", BUILT / "libpinned_solver.so"]
        # As a host such as Python may have loaded OpenMP already.
        variables = {"OMP_PROC_BIND": "true", "LD_PRELOAD": "libgomp.so.1"}
        cores = subprocess.check_output(command, env=self.environment | variables)
        self.assertEqual(int(cores), len(os.sched_getaffinity(0)), "its workers are pinned")
