"""Jobs that would fit if more of their values went to a disk."""

import resource

from bugs import TRIGGER, BugTest
from harness import eventually


class EvictingTest(BugTest):
    def test_a_functions_first_tasks_do_not_pin_more_than_fits(self) -> None:
        self.troth("up", "--nodes", 1, "--workers", 8 if TRIGGER else 1, "--memory", "64M")
        self.wait(self.launch("heavy_values", "pairs"))

    def test_large_values_of_small_pieces_are_evicted(self) -> None:
        self.up(1, "--memory", "64M")
        self.wait(self.launch("heavy_values", "pieces", 512 if TRIGGER else 16384))

    def test_one_disk_that_takes_no_more_does_not_fail_a_job_that_fits_on_the_others(self) -> None:
        self.up(3 if TRIGGER else 2, "--memory", "32M")
        job = self.launch("heavy_values", "spread", options=("--no-checkpoints",))
        eventually("it waits", lambda: "go" in self.job(job)["note"])
        if TRIGGER:
            node = eventually("its node is known", lambda: self.machine("m2")["node_pids"][0])
            resource.prlimit(node, resource.RLIMIT_FSIZE, (4096, 4096))
        self.troth("send", job, "go", "/dev/null")
        self.wait(job)
